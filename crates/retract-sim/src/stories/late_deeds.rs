//! Grants and moves are judged rightly although a clock is wrong, their authors vouch for each other, or a record is missing.

use fastrand::Rng;
use retract_api::Why;
use retract_service::access::Kind;
use serde_json::{Value, json};

use super::backups::rebuild;
use super::leaving::{Way, heal, part};
use super::revoking::{marks, write_on};
use super::walls::{Case, new_matter, restart, usual};
use super::{pass, play, play_on};
use crate::calls::{Client, Request};
use crate::tasks::Sim;

const WAYS: [Way; 5] = [Way::Wall, Way::Removal, Way::Demotion, Way::Disabling, Way::Revocation];

impl Case {
    /// One in which eve is an owner, and a matter of hers.
    async fn shared(sim: &Sim, ada: &Client) -> (Self, String) {
        let case = Self::open(sim, ada).await;
        case.set(0, json!({"eve": "own"})).await;
        let hers = new_matter(&case.eve, json!({})).await;
        (case, hers)
    }

    async fn grant(&self, by: &Client, peer: usize, members: Value) {
        let path = format!("/v1/matters/{}/members", self.matter);
        by.require::<Value>(peer, &Request::post(&path, json!({"members": members, "wait_ms": 300}))).await.unwrap();
        pass(&self.sim, 1).await;
    }

    /// But for eve, on whom the ways of shutting out differ. The servers agree on them.
    async fn members(&self) -> Value {
        let (read, mut all) = (Request::get(&format!("/v1/matters/{}", self.matter)), Vec::new());
        for peer in 0..3 {
            all.push(self.admin.require::<Value>(peer, &read).await.unwrap()["members"].take());
        }
        assert!(all.iter().all(|members| *members == all[0]), "{all:?}");
        all[0].as_object_mut().unwrap().remove("eve");
        all.remove(0)
    }
}

async fn restart_with_skew(sim: &Sim, peers: &[usize], skew_ms: i64) {
    peers.iter().for_each(|peer| sim.world().peers[*peer].set_skew(skew_ms));
    peers.iter().for_each(|peer| restart(sim, *peer, None));
    pass(sim, 8).await;
}

#[derive(Clone, Copy, Debug)]
enum Meanwhile {
    Nothing,
    ClockIsSet,
    Restart,
}

#[test]
fn a_slow_clock_on_a_restarted_server_saves_no_late_move_or_grant() {
    let events = [Meanwhile::Nothing, Meanwhile::ClockIsSet, Meanwhile::Restart];
    for (way, meanwhile) in WAYS.into_iter().flat_map(|way| events.map(|it| (way, it))) {
        play(async move |sim, ada| {
            let (case, hers) = Case::shared(sim, ada).await;
            part(sim, &[2]).await;
            case.shut_out(way).await;
            restart_with_skew(sim, &[2], -60_000).await;
            case.grant(&case.eve, 2, json!({"fay": "own"})).await;
            case.grant(&Client::new(sim, "fay", Kind::Person), 2, json!({"group:*": "view"})).await;
            case.file(&case.eve, 2, &hers).await;
            pass(sim, 2).await;
            match meanwhile {
                Meanwhile::Nothing => {}
                Meanwhile::ClockIsSet => sim.world().peers[2].set_skew(0),
                Meanwhile::Restart => restart_with_skew(sim, &[2], -60_000).await,
            }
            heal(sim, &[2]).await;
            let expected = (vec![case.matter.clone()], json!({"ada": "own"}));
            assert_eq!((case.matters().await, case.members().await), expected, "{way:?} {meanwhile:?}");
        });
    }
}

#[test]
fn no_wrong_clock_on_a_restarted_server_undoes_what_an_owner_did_before_she_left() {
    let events = [Meanwhile::Nothing, Meanwhile::ClockIsSet, Meanwhile::Restart];
    for (skew_ms, meanwhile) in [-60_000, 0, 60_000].into_iter().flat_map(|ms| events.map(|it| (ms, it))) {
        play(async move |sim, ada| {
            let (case, hers) = Case::shared(sim, ada).await;
            part(sim, &[2]).await;
            restart_with_skew(sim, &[2], skew_ms).await;
            case.file(&case.eve, 2, &hers).await;
            case.grant(&case.eve, 2, json!({"max": "own"})).await;
            case.grant(&case.eve, 2, json!({"eve": null})).await;
            match meanwhile {
                Meanwhile::Nothing => {}
                Meanwhile::ClockIsSet => sim.world().peers[2].set_skew(0),
                Meanwhile::Restart => restart_with_skew(sim, &[2], skew_ms).await,
            }
            heal(sim, &[2]).await;
            let expected = (vec![hers], json!({"ada": "own", "max": "own"}));
            assert_eq!((case.matters().await, case.members().await), expected, "{skew_ms} {meanwhile:?}");
        });
    }
}

#[test]
fn a_second_restart_undoes_nothing_that_an_owner_did_before_she_was_shut_out_elsewhere() {
    for (way, skew_ms) in WAYS.into_iter().flat_map(|way| [0, -60_000].map(|ms| (way, ms))) {
        play(async move |sim, ada| {
            let (case, hers) = Case::shared(sim, ada).await;
            part(sim, &[2]).await;
            restart_with_skew(sim, &[2], skew_ms).await;
            case.file(&case.eve, 2, &hers).await;
            case.grant(&case.eve, 2, json!({"max": "edit"})).await;
            pass(sim, 4).await;
            case.shut_out(way).await;
            pass(sim, 3).await;
            restart_with_skew(sim, &[2], skew_ms).await;
            heal(sim, &[2]).await;
            let expected = (vec![hers], json!({"ada": "own", "max": "edit"}));
            assert_eq!((case.matters().await, case.members().await), expected, "{way:?} {skew_ms}");
        });
    }
}

#[test]
fn a_backup_of_a_restarted_server_saves_no_late_grant_or_move_and_loses_no_timely_one() {
    for (way, is_late) in WAYS.into_iter().flat_map(|way| [false, true].map(|it| (way, it))) {
        play(async move |sim, ada| {
            let (case, hers) = Case::shared(sim, ada).await;
            part(sim, &[2]).await;
            restart_with_skew(sim, &[2], 0).await;
            for is_her_turn in [!is_late, is_late] {
                if is_her_turn {
                    case.file(&case.eve, 2, &hers).await;
                    case.grant(&case.eve, 2, json!({"max": "edit"})).await;
                } else {
                    case.shut_out(way).await;
                }
                pass(sim, 3).await;
            }
            let backups = [0, 1, 2].map(|peer| sim.world().back_up(peer).unwrap());
            let first = rebuild(sim, &mut Rng::with_seed(0), &backups, 3).await;
            let read = async |request| case.admin.require::<Value>(first, &request).await.unwrap();
            read(Request::get_in(case.doc, "")).await;
            pass(sim, 2).await;
            let matter = read(Request::get(&format!("/v1/matters/{}", case.matter))).await;
            let doc = read(Request::get_in(case.doc, "")).await;
            let expected = if is_late { json!([null, [case.matter]]) } else { json!(["edit", [hers]]) };
            assert_eq!(json!([matter["members"]["max"], doc["matters"]]), expected, "{way:?} {is_late}");
        });
    }
}

#[test]
fn a_clock_that_is_forty_days_slow_saves_no_late_grant() {
    for way in WAYS {
        play(async move |sim, ada| {
            let (case, _) = Case::shared(sim, ada).await;
            part(sim, &[2]).await;
            case.shut_out(way).await;
            restart_with_skew(sim, &[2], -40 * 86_400_000).await;
            case.grant(&case.eve, 2, json!({"group:*": "own"})).await;
            heal(sim, &[2]).await;
            assert_eq!(case.members().await, json!({"ada": "own"}), "{way:?}");
        });
    }
}

/// What takes back the late grant stands beside the other, and the stricter counts.
#[test]
#[should_panic = "open: same grant"]
fn a_grant_stands_although_an_ousted_owner_made_it_too() {
    play(async |sim, ada| {
        let (case, _) = Case::shared(sim, ada).await;
        part(sim, &[2]).await;
        case.shut_out(Way::Removal).await;
        pass(sim, 1).await;
        case.grant(&case.eve, 2, json!({"max": "edit"})).await;
        case.grant(ada, 0, json!({"max": "edit"})).await;
        heal(sim, &[2]).await;
        assert_eq!(case.members().await, json!({"ada": "own", "max": "edit"}), "open: same grant");
    });
}

/// At the heal the grant arrives a moment before its date, and is judged by the time that it bears.
#[test]
#[should_panic = "open: fast clock"]
fn a_fast_clock_undoes_no_grant_from_before_its_author_was_shut_out_elsewhere() {
    play(async |sim, ada| {
        let (case, _) = Case::shared(sim, ada).await;
        part(sim, &[2]).await;
        restart_with_skew(sim, &[2], 60_000).await;
        case.grant(&case.eve, 2, json!({"max": "edit"})).await;
        pass(sim, 4).await;
        case.shut_out(Way::Wall).await;
        heal(sim, &[2]).await;
        assert_eq!(case.members().await, json!({"ada": "own", "max": "edit"}), "open: fast clock");
    });
}

/// Nothing tells a clock that was set between two processes from a long stop.
#[test]
#[should_panic = "open: set between restarts"]
fn a_slow_clock_that_is_set_at_a_second_restart_saves_no_late_grant() {
    play(async |sim, ada| {
        let (case, _) = Case::shared(sim, ada).await;
        part(sim, &[2]).await;
        case.shut_out(Way::Removal).await;
        restart_with_skew(sim, &[2], -60_000).await;
        case.grant(&case.eve, 2, json!({"group:*": "view"})).await;
        restart_with_skew(sim, &[2], 0).await;
        heal(sim, &[2]).await;
        assert_eq!(case.members().await, json!({"ada": "own"}), "open: set between restarts");
    });
}

/// Two that agree take that for the cluster's time.
#[test]
#[should_panic = "open: two slow clocks"]
fn two_equally_slow_clocks_in_a_restarted_office_save_no_late_grant() {
    play_on(5, usual(), async |sim, ada| {
        let (case, _) = Case::shared(sim, ada).await;
        part(sim, &[3, 4]).await;
        case.shut_out(Way::Removal).await;
        restart_with_skew(sim, &[3, 4], -60_000).await;
        case.grant(&case.eve, 3, json!({"group:*": "view"})).await;
        heal(sim, &[3, 4]).await;
        assert_eq!(case.members().await, json!({"ada": "own"}), "open: two slow clocks");
    });
}

#[test]
fn whom_a_late_grant_let_in_cannot_vouch_for_its_author() {
    for (way, rounds) in WAYS.into_iter().flat_map(|way| [1, 2].map(|rounds| (way, rounds))) {
        play(async move |sim, ada| {
            let ((case, hers), fay) = (Case::shared(sim, ada).await, Client::new(sim, "fay", Kind::Person));
            part(sim, &[2]).await;
            case.shut_out(way).await;
            pass(sim, 1).await;
            for _ in 0..rounds {
                case.grant(&case.eve, 2, json!({"fay": "own"})).await;
                case.grant(&fay, 2, json!({"group:*": "own", "eve": "own"})).await;
            }
            case.grant(&case.eve, 2, json!({"di": "edit"})).await;
            write_on(2, &case.eve, case.doc, "days", "years").await;
            case.file(&case.eve, 2, &hers).await;
            heal(sim, &[2]).await;
            let expected = (vec![case.matter.clone()], json!({"ada": "own"}));
            assert_eq!((case.matters().await, case.members().await), expected, "{way:?} {rounds}");
            assert_eq!(marks(ada, case.doc).await, [(Why::Unauthorized, "years.".into())], "{way:?} {rounds}");
        });
    }
}

#[test]
fn a_late_removal_of_an_owner_undoes_and_marks_nothing_that_she_did() {
    for way in WAYS {
        play(async move |sim, ada| {
            let (case, _) = Case::shared(sim, ada).await;
            part(sim, &[2]).await;
            case.shut_out(way).await;
            pass(sim, 1).await;
            case.grant(&case.eve, 2, json!({"ada": null})).await;
            case.grant(ada, 0, json!({"max": "own"})).await;
            write_on(0, ada, case.doc, "30", "60").await;
            heal(sim, &[2]).await;
            assert_eq!(case.members().await, json!({"max": "own"}), "{way:?}");
            assert_eq!(marks(&case.admin, case.doc).await, [], "{way:?}");
        });
    }
}

/// Shuts eve out and lets her in again, of which the third server hears only the first.
async fn readmit_unheard(case: &Case, way: Way) {
    case.shut_out(way).await;
    pass(&case.sim, 2).await;
    let lose = |words| case.sim.world().network.unlucky = Some((2, words));
    match way {
        Way::Wall => _ = (lose(r#""walled":false"#), case.wall(0, false).await),
        Way::Disabling => _ = (lose(r#""disabled":false"#), case.disable(false).await),
        _ => _ = (lose(r#""eve","role":"Own""#), case.set(0, json!({"eve": "own"})).await),
    }
}

async fn lose_no_more(sim: &Sim) {
    pass(sim, 2).await;
    sim.world().network.unlucky = None;
    pass(sim, 10).await;
}

#[test]
fn a_server_that_has_missed_her_return_undoes_no_grant_or_move_of_hers() {
    for way in [Way::Wall, Way::Removal, Way::Demotion, Way::Disabling] {
        play(async move |sim, ada| {
            let (case, hers) = Case::shared(sim, ada).await;
            readmit_unheard(&case, way).await;
            case.grant(&case.eve, 0, json!({"ben": "edit"})).await;
            case.file(&case.eve, 0, &hers).await;
            lose_no_more(sim).await;
            let expected = (vec![hers], json!({"ada": "own", "ben": "edit"}));
            assert_eq!((case.matters().await, case.members().await), expected, "{way:?}");
        });
    }
}

/// An edit does not say which records let its author in.
#[test]
#[should_panic = "open: missed return"]
fn a_server_that_has_missed_her_return_marks_no_edit_of_hers() {
    play(async |sim, ada| {
        let (case, _) = Case::shared(sim, ada).await;
        readmit_unheard(&case, Way::Removal).await;
        write_on(0, &case.eve, case.doc, "30", "60").await;
        lose_no_more(sim).await;
        assert_eq!(marks(ada, case.doc).await, [], "open: missed return");
    });
}
