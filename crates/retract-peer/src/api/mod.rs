//! The HTTP API.

pub fn router(core: crate::Core, extra: axum::Router) -> axum::Router {
    let health = async move || {
        axum::Json(
            core.peek(|node| retract_api::Health { ready: node.is_ready(), peers: node.members().count() as u32 }),
        )
    };
    extra.route("/v1/health", axum::routing::get(health))
}

/// The live connections, by document.
#[derive(Default)]
pub struct Rooms;

impl Rooms {
    pub fn changed(&self, _: &mut retract_sync::Node, _: retract_sync::Time, _: retract_sync::Changed) {}
    pub fn moved(&self, _: &mut retract_sync::Node, _: retract_sync::DocId) {}
    pub fn presence(&self, _: retract_sync::DocId, _: &[u8]) {}
    pub fn revoked(&self, _: &crate::access::Gate) {}
    pub fn flush(&self, _: &mut retract_sync::Node, _: retract_sync::Time) {}
}
