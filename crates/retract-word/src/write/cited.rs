//! A cited clause that has moved is in a redline twice, and a bookmark's name only once. So the deleted copy gets a bookmark of
//! its own, and each reference is tracked as changing from that to the other.

use rustc_hash::FxHashSet;

use super::redline::{NEW, OLD, Pair, Unit, Versions};
use crate::Layout;
use crate::layout::{Flow, Kind, NO_ID};

/// Above the IDs of a file's bookmarks, and below those of tracked changes.
const FIRST_ID: u32 = 500_000;

/// The ID and the name of a bookmark's second copy.
pub fn alias(bookmark: u32) -> (u32, String) {
    (FIRST_ID + bookmark, format!("_RefMoved{bookmark}"))
}

/// Adds the tokens of the base that a redline deletes from a flow.
fn gather_deleted<'a>(versions: Versions<'a>, flows: Pair<&'a Flow>, deleted: &mut FxHashSet<usize>) {
    for item in versions.merge(flows) {
        if let [Some(Unit::Token(token)), None] = item.sides {
            deleted.insert(token as usize);
        } else if let Some(Unit::Table(_)) = item.sides[OLD] {
            let sides = item.sides.map(|it| if let Unit::Table(table) = it? { Some(table) } else { None });
            for rows in versions.merge_rows(Pair::new(sides, 0)) {
                for index in 0..rows.sides[OLD].map_or(0, |row| row.cells.len()) {
                    gather_deleted(versions, Pair::new(rows.sides.map(|row| row?.cells.get(index)), 0), deleted);
                }
            }
        }
    }
}

/// Returns the bookmarks that need a second copy, and makes the base's references to them differ from the present ones.
pub fn part_moved(base: &mut Layout, now: &Layout) -> Vec<u32> {
    let mut cited = Vec::from_iter(base.objects.iter().filter_map(|it| it.object.reference.as_ref()?.bookmark));
    cited.sort_unstable();
    cited.dedup();
    let mut deleted = FxHashSet::default();
    if !cited.is_empty() {
        gather_deleted(Versions([base, now]), Pair::new([base.flows.first(), now.flows.first()], 0), &mut deleted);
    }
    cited.retain(|&bookmark| {
        let starts = [&*base, now].map(|side| side.locate(&now.map.bookmarks[bookmark as usize]).map(|it| it[0].token));
        let is_elsewhere =
            |old: usize| base.tokens[old].kind != Kind::Own || now.own_token(base.tokens[old].atom).is_some();
        starts[OLD].zip(starts[NEW]).is_some_and(|(old, _)| {
            let mut line = base.line_of(old).tokens.clone().rev().skip(1);
            line.clone().all(|token| deleted.contains(&token)) && line.any(is_elsewhere)
                || deleted.contains(&old) && base.tokens[old].kind == Kind::Own && is_elsewhere(old)
        })
    });
    for showing in &base.objects {
        if showing
            .object
            .reference
            .as_ref()
            .and_then(|it| it.bookmark)
            .is_some_and(|it| cited.binary_search(&it).is_ok())
        {
            let at = base.tokens[showing.token].at;
            base.tokens[showing.token..].iter_mut().take_while(|it| it.at == at).for_each(|token| token.id = NO_ID);
        }
    }
    cited
}
