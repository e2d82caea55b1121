//! A table of calls that yields both the router and the OpenAPI spec, so that the two cannot differ.

use http::Method;
use retract_api::{ErrorReply, Read};
use retract_sync::Deed;
use serde_json::{Map, Value, json};
use utoipa::{IntoParams, ToSchema};

use super::message::Handler;
use super::router::{Precedence, Route};

#[derive(Default)]
pub struct Table {
    calls: Vec<Call>,
    schemas: Map<String, Value>,
}

struct Call {
    route: Route,
    operation: Value,
}

impl Table {
    /// Adds a call. The methods below describe the call that was added last.
    pub(super) fn call<T>(&mut self, line: &'static str, id: &'static str, handler: impl Handler<T>) -> &mut Self {
        let (method, path) = line.split_once(' ').expect("a line is a method and a path");
        let method: Method = method.parse().expect("a line starts with a method");
        let deed = if method == Method::GET { Deed::Read } else { Deed::Edit };
        let methods = if method == Method::GET { vec![method, Method::HEAD] } else { vec![method] };
        let handler = Box::new(move |api, parts| handler.call(api, parts));
        let names = path.split('/').filter_map(|part| part.strip_prefix('{')?.strip_suffix('}'));
        let parameter =
            |name| json!({"name": name, "in": "path", "required": true, "schema": {"type": "string", "minLength": 1}});
        let parameters: Vec<Value> = names.map(parameter).collect();
        let responses = json!({"default": self.response::<ErrorReply>("A refusal. Its `code` says why.")});
        let operation = json!({"operationId": id, "parameters": parameters, "responses": responses});
        // Any call may say that it accepts a cut-off peer's copy, and one on a document what that copy must hold.
        let for_document =
            ["after", "wait_ms", "unit", "resent", "alone"].into_iter().filter(|_| path.contains("{doc}"));
        let query = ["stale"].into_iter().chain(for_document).map(str::to_owned).collect();
        let (is_for_servers, changes_rights) = (false, false);
        let route = Route {
            methods,
            path,
            name: id,
            is_for_servers,
            changes_rights,
            handler,
            needs_token: true,
            precedence: Precedence::Usual,
            deed,
            query,
        };
        self.calls.push(Call { route, operation });
        if line.starts_with("GET /v1/docs/") && !line.ends_with("/live") { self.query::<Read>() } else { self }
    }

    pub fn about(&mut self, summary: &str) -> &mut Self {
        self.last().operation["summary"] = summary.into();
        self
    }

    /// Leaves the call out of the spec, since only peers make it.
    pub fn unlisted(&mut self) {
        self.last().operation = Value::Null;
    }

    pub fn without_token(&mut self) -> &mut Self {
        self.last().route.needs_token = false;
        self.last().operation["security"] = json!([]);
        self
    }

    pub(super) fn goes(&mut self, precedence: Precedence) -> &mut Self {
        self.last().route.precedence = precedence;
        self
    }

    /// For a call on a document that is neither a GET that reads nor another that edits.
    pub(super) fn needs(&mut self, deed: Deed) -> &mut Self {
        self.last().route.deed = deed;
        self
    }

    pub(super) fn on_a_server(&mut self) -> &mut Self {
        self.last().route.is_for_servers = true;
        self
    }

    /// Each such call gets a line of its own in the access log.
    pub(super) fn changes_rights(&mut self) -> &mut Self {
        self.last().route.changes_rights = true;
        self
    }

    pub fn query<Q: IntoParams>(&mut self) -> &mut Self {
        let Call { route, operation } = self.last();
        for parameter in Q::into_params(|| None) {
            operation["parameters"].as_array_mut().expect("a call has parameters").push(json!(parameter));
            route.query.extend((!route.query.contains(&parameter.name)).then_some(parameter.name));
        }
        self
    }

    pub fn body<B: ToSchema>(&mut self) -> &mut Self {
        let content = json!({"application/json": {"schema": self.schema::<B>()}});
        self.last().operation["requestBody"] = json!({"content": content});
        self
    }

    pub fn reply<R: ToSchema>(&mut self) -> &mut Self {
        self.status::<R>(200, "Done.")
    }

    /// A write's replies: `status` once it is saved, and 202 if the wait runs out first.
    pub fn saves<R: ToSchema>(&mut self, status: u16) -> &mut Self {
        self.status::<R>(status, "Saved on two machines.").status::<R>(202, "Taken, but not yet on two machines.")
    }

    /// A WebSocket, over which `C` goes one way and `P` the other. HTTP/2 opens one with CONNECT.
    pub fn socket<C: ToSchema, P: ToSchema>(&mut self) -> &mut Self {
        let messages = json!({"client": self.schema::<C>(), "peer": self.schema::<P>()});
        let call = self.last();
        call.operation["responses"]["101"] = json!({"description": "The socket is open."});
        call.operation["x-messages"] = messages;
        call.route.methods.push(Method::CONNECT);
        self
    }

    pub(super) fn into_routes(self) -> Vec<Route> {
        self.calls.into_iter().map(|call| call.route).collect()
    }

    pub fn into_spec(mut self) -> Value {
        // An edit with `again` fits two forms, which the derived `oneOf` would forbid.
        if let Some(edit) = self.schemas.get_mut("Edit").and_then(Value::as_object_mut) {
            let forms = edit.remove("oneOf").expect("an edit has forms");
            edit.insert("anyOf".into(), forms);
        }
        let mut paths = json!({});
        for call in self.calls.into_iter().filter(|call| !call.operation.is_null()) {
            paths[call.route.path][call.route.methods[0].as_str().to_ascii_lowercase()] = call.operation;
        }
        json!({
            "openapi": "3.1.0",
            "info": {
                "title": "Retract",
                "version": env!("CARGO_PKG_VERSION"),
                "description": "Shared documents in which a reviewer can take back one author's run of edits.",
                "license": {"name": "MIT", "identifier": "MIT"},
            },
            "security": [{"token": []}],
            "paths": paths,
            "components": {"schemas": self.schemas, "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}}},
        })
    }

    pub fn status<R: ToSchema>(&mut self, status: u16, description: &str) -> &mut Self {
        let response = self.response::<R>(description);
        self.last().operation["responses"][status.to_string()] = response;
        self
    }

    fn response<R: ToSchema>(&mut self, description: &str) -> Value {
        json!({"description": description, "content": {"application/json": {"schema": self.schema::<R>()}}})
    }

    /// Registers a type and those that it uses, and refers to it.
    fn schema<T: ToSchema>(&mut self) -> Value {
        if !self.schemas.contains_key(&*T::name()) {
            let mut schemas = vec![(T::name().into_owned(), T::schema())];
            T::schemas(&mut schemas);
            self.schemas.extend(schemas.into_iter().map(|(name, schema)| (name, json!(schema))));
        }
        json!({"$ref": format!("#/components/schemas/{}", T::name())})
    }

    fn last(&mut self) -> &mut Call {
        self.calls.last_mut().expect("a call was added")
    }
}
