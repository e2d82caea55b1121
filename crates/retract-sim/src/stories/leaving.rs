//! Someone is walled off, removed, disabled or signed out, and goes on where that has not been heard of.

use retract_api::{Code, Doc, DocList, Why};
use retract_service::access::{Claims, Kind};
use retract_store::Options;
use retract_sync::Tuning;
use serde_json::{Value, json};

use super::accounts::sign_in;
use super::claims::cut_off;
use super::revoking::{marks, post_in, revoke, write_on};
use super::walls::{Case, new_matter, restart, usual};
use super::{TERMS, create, pass, play, play_on, setup, texts};
use crate::calls::{Client, Request};
use crate::tasks::Sim;

const DAY_MS: i64 = 86_400_000;

#[derive(Clone, Copy, Debug)]
pub enum Way {
    Wall,
    Removal,
    Demotion,
    Disabling,
    Revocation,
}

impl Case {
    pub async fn shut_out(&self, way: Way) {
        match way {
            Way::Wall => _ = self.wall(0, true).await,
            Way::Removal => self.set(0, json!({"eve": null})).await,
            Way::Demotion => self.set(0, json!({"eve": "view"})).await,
            Way::Disabling => self.disable(true).await,
            Way::Revocation => revoke(&self.sim, 0, &self.eve).await,
        }
    }

    pub async fn disable(&self, disabled: bool) {
        let disable = Request::post("/v1/users/eve/disable", json!({"disabled": disabled, "wait_ms": 300}));
        self.admin.require::<Value>(0, &disable).await.unwrap();
    }

    pub async fn file(&self, client: &Client, peer: usize, matter: &str) {
        let file = post_in(self.doc, "/file", json!({"matter": matter, "wait_ms": 300}));
        client.require::<Value>(peer, &file).await.unwrap();
    }

    /// On which the servers agree.
    pub async fn matters(&self) -> Vec<String> {
        let mut all = Vec::new();
        for peer in 0..3 {
            all.push(self.admin.require::<Doc>(peer, &Request::get_in(self.doc, "")).await.unwrap().matters);
        }
        assert!(all.iter().all(|matters| *matters == all[0]), "{all:?}");
        all.remove(0)
    }
}

pub async fn part(sim: &Sim, peers: &[usize]) {
    cut_off(sim, peers, 1);
    pass(sim, 5).await;
}

pub async fn heal(sim: &Sim, peers: &[usize]) {
    cut_off(sim, peers, -1);
    pass(sim, 15).await;
}

#[test]
fn an_owner_cannot_move_a_document_out_in_an_office_that_has_not_heard_that_she_is_out() {
    for way in [Way::Wall, Way::Removal, Way::Demotion, Way::Disabling, Way::Revocation] {
        for (skew_ms, restarts) in [(0, false), (-60_000, false), (0, true)] {
            play(async move |sim, ada| {
                let case = Case::open(sim, ada).await;
                case.set(0, json!({"eve": "own"})).await;
                let hers = [new_matter(&case.eve, json!({})).await, new_matter(&case.eve, json!({})).await];
                sim.world().peers[2].set_skew(skew_ms);
                part(sim, &[2]).await;
                case.shut_out(way).await;
                if restarts {
                    restart(sim, 2, None);
                    pass(sim, 8).await;
                }
                case.file(&case.eve, 2, &hers[0]).await;
                case.file(&case.eve, 2, &hers[1]).await;
                write_on(2, &case.eve, case.doc, "days", "years").await;
                heal(sim, &[2]).await;
                assert_eq!(case.matters().await, [&case.matter[..]], "{way:?}");
                assert_eq!(marks(ada, case.doc).await, [(Why::Unauthorized, "years.".into())], "{way:?}");
                assert_eq!(case.shows_eve(2).await, matches!(way, Way::Demotion));

                case.file(&case.admin, 1, &hers[0]).await;
                (0..3).for_each(|peer| restart(sim, peer, None));
                pass(sim, 10).await;
                assert_eq!(case.matters().await, [&hers[0][..]], "an admin's move stands");
            });
        }
    }
}

#[test]
fn such_a_move_is_undone_although_no_server_has_the_document_in_memory() {
    let idle = setup(Tuning { idle_ms: 1_000, resting_bytes: 0, ..Tuning::default() }, Options::default());
    play_on(5, idle, async |sim, ada| {
        let case = Case::open(sim, ada).await;
        case.set(0, json!({"eve": "own"})).await;
        let hers = new_matter(&case.eve, json!({})).await;
        let homes = Vec::from_iter(sim.world().replicas(case.doc));
        part(sim, &homes).await;
        case.wall((0..5).find(|peer| !homes.contains(peer)).unwrap(), true).await;
        case.file(&case.eve, homes[0], &hers).await;
        pass(sim, 15).await;
        assert!(homes.iter().all(|home| sim.world().look(*home, case.doc, |_| ()).is_none()));
        heal(sim, &homes).await;
        let list: DocList = case.eve.require(0, &Request::get("/v1/docs")).await.unwrap();
        assert_eq!(list.docs.len(), 0);
    });
}

#[test]
fn a_move_from_before_the_wall_stands_also_on_a_server_that_hears_of_both_at_once() {
    for (away, skew_ms) in [(1, 0), (2, 0), (1, 60_000)] {
        play(async move |sim, ada| {
            let case = Case::open(sim, ada).await;
            case.set(0, json!({"eve": "own"})).await;
            let hers = new_matter(&case.eve, json!({})).await;
            sim.world().peers[2].set_skew(skew_ms);
            part(sim, &[away]).await;
            case.file(&case.eve, 2, &hers).await;
            case.wall(0, true).await;
            heal(sim, &[away]).await;
            assert_eq!(case.matters().await, [hers]);
        });
    }
}

#[test]
fn a_colleagues_move_past_an_unheard_wall_lets_nobody_through_it() {
    play(async |sim, ada| {
        let case = Case::open(sim, ada).await;
        let other = new_matter(ada, json!({"eve": "edit"})).await;
        part(sim, &[2]).await;
        case.wall(0, true).await;
        case.file(ada, 2, &other).await;
        heal(sim, &[2]).await;
        assert_eq!(case.matters().await.len(), 2);
        assert!(case.is_refused_on(0..3).await);
        assert_eq!(texts(ada, case.doc).await, [TERMS; 3]);
    });
}

#[test]
fn a_late_move_does_not_undo_an_admins_that_raced_it() {
    play(async |sim, ada| {
        let case = Case::open(sim, ada).await;
        case.set(0, json!({"eve": "own"})).await;
        let (hers, other) = (new_matter(&case.eve, json!({})).await, new_matter(ada, json!({})).await);
        part(sim, &[2]).await;
        case.wall(0, true).await;
        case.file(&case.admin, 0, &other).await;
        case.file(&case.eve, 2, &hers).await;
        heal(sim, &[2]).await;
        assert_eq!(case.matters().await, [other]);
    });
}

#[test]
fn what_an_owner_grants_where_it_is_not_known_that_she_is_out_is_taken_back() {
    for way in [Way::Wall, Way::Removal, Way::Demotion, Way::Disabling, Way::Revocation] {
        play(async move |sim, ada| {
            let (case, fay) = (Case::open(sim, ada).await, Client::new(sim, "fay", Kind::Person));
            case.set(0, json!({"eve": "own", "cy": "view"})).await;
            let path = format!("/v1/matters/{}", case.matter);
            let grant = async |by: &Client, members: Value| {
                let set = Request::post(&format!("{path}/members"), json!({"members": members, "wait_ms": 300}));
                by.require::<Value>(2, &set).await.unwrap();
            };
            part(sim, &[2]).await;
            grant(&case.eve, json!({"ben": "edit"})).await;
            case.shut_out(way).await;
            pass(sim, 1).await;
            grant(&case.eve, json!({"group:*": "view", "cy": "edit", "fay": "own"})).await;
            grant(&case.eve, json!({"cy": "own"})).await;
            grant(&fay, json!({"di": "edit"})).await;
            grant(ada, json!({"max": "own", "ada": "view"})).await;
            write_on(2, &fay, case.doc, "days", "years").await;
            heal(sim, &[2]).await;
            for peer in 0..3 {
                let mut members = ada.require::<Value>(peer, &Request::get(&path)).await.unwrap()["members"].take();
                members.as_object_mut().unwrap().remove("eve");
                assert_eq!(members, json!({"ada": "view", "ben": "edit", "cy": "view", "max": "own"}), "{way:?}");
            }
            assert_eq!(marks(ada, case.doc).await, [(Why::Unauthorized, "years.".into())], "{way:?}");
        });
    }
}

#[test]
fn neither_a_repeat_of_her_ousting_nor_a_grant_to_her_own_group_clears_what_she_did_in_between() {
    for (way, roles) in [Way::Wall, Way::Removal, Way::Demotion, Way::Disabling]
        .into_iter()
        .flat_map(|way| [&[][..], &["edit"], &["own"], &["own", "own"]].map(|roles| (way, roles)))
    {
        play(async move |sim, ada| {
            let mut case = Case::open(sim, ada).await;
            case.set(0, json!({"eve": "own"})).await;
            let (hers, path) = (new_matter(&case.eve, json!({})).await, format!("/v1/matters/{}", case.matter));
            part(sim, &[2]).await;
            case.shut_out(way).await;
            pass(sim, 2).await;
            write_on(2, &case.eve, case.doc, "days", "years").await;
            case.file(&case.eve, 2, &hers).await;
            for role in roles {
                pass(sim, 1).await;
                let grant = json!({"members": {"group:*": role}, "wait_ms": 300});
                case.eve.require::<Value>(2, &Request::post(&format!("{path}/members"), grant)).await.unwrap();
            }
            pass(sim, 2).await;
            case.shut_out(if matches!(way, Way::Demotion) { Way::Removal } else { way }).await;
            heal(sim, &[2]).await;
            assert_eq!(case.matters().await, [&case.matter[..]], "{way:?} {roles:?}");
            assert_eq!(marks(ada, case.doc).await, [(Why::Unauthorized, "years.".into())], "{way:?} {roles:?}");
            case.eve = Client::new(sim, "stranger", Kind::Person);
            assert!(case.is_refused_on(0..3).await, "{way:?} {roles:?}");
        });
    }
}

#[test]
fn no_later_change_of_her_role_undoes_or_marks_what_she_did_as_an_owner() {
    let (out, view, edit, own) = (Value::Null, json!("view"), json!("edit"), json!("own"));
    for roles in [vec![&out, &view], vec![&view, &edit], vec![&edit, &view, &out, &edit], vec![&out, &own, &view]] {
        let roles = Vec::from_iter(roles.into_iter().cloned());
        play(async move |sim, ada| {
            let case = Case::open(sim, ada).await;
            for members in [json!({"group:*": "own"}), json!({"group:*": null, "eve": null}), json!({"eve": "own"})] {
                case.set(0, members).await;
                pass(sim, 2).await;
            }
            let path = format!("/v1/matters/{}", case.matter);
            let grant = Request::post(&format!("{path}/members"), json!({"members": {"ben": "edit"}}));
            case.eve.require::<Value>(0, &grant).await.unwrap();
            let (edited, _) = create(ada, json!({"title": "Memo", "text": TERMS, "matter": case.matter})).await;
            write_on(0, &case.eve, edited, "30", "60").await;
            let hers = new_matter(&case.eve, json!({})).await;
            case.file(&case.eve, 0, &hers).await;
            for role in &roles {
                pass(sim, 2).await;
                case.set(0, json!({"eve": role})).await;
            }
            restart(sim, 1, Some(Default::default()));
            pass(sim, 15).await;
            let matter: Value = ada.require(1, &Request::get(&path)).await.unwrap();
            assert_eq!(matter["members"]["ben"], "edit", "{roles:?}");
            assert_eq!((case.matters().await, marks(ada, edited).await), (vec![hers], vec![]), "{roles:?}");
        });
    }
}

#[test]
fn a_disabled_admins_lifting_of_a_wall_is_taken_back() {
    play(async |sim, ada| {
        let (case, ida) = (Case::open(sim, ada).await, Client::new(sim, "ida", Kind::Admin));
        case.wall(0, true).await;
        part(sim, &[2]).await;
        let disable = Request::post("/v1/users/operator/disable", json!({"disabled": true}));
        ida.require::<Value>(0, &disable).await.unwrap();
        pass(sim, 1).await;
        case.wall(2, false).await;
        assert!(case.shows_eve(2).await);
        heal(sim, &[2]).await;
        assert!(case.is_refused_on(0..3).await);
    });
}

#[test]
fn a_server_that_has_only_part_of_the_records_takes_nothing_back() {
    play_on(3, setup(Tuning { slice_bytes: 1 << 8, ..Tuning::default() }, Options::default()), async |sim, ada| {
        let mut cases = Vec::new();
        for _ in 0..12 {
            let case = Case::open(sim, ada).await;
            case.set(0, json!({"eve": null})).await;
            case.wall(0, true).await;
            case.wall(0, false).await;
            case.set(0, json!({"eve": "own"})).await;
            write_on(0, &case.eve, case.doc, "30", "60").await;
            let grant = json!({"members": {"ben": "edit"}});
            case.eve.require::<Value>(0, &Request::post(&format!("/v1/matters/{}/members", case.matter), grant)).await;
            let hers = new_matter(&case.eve, json!({"ada": "view"})).await;
            case.file(&case.eve, 0, &hers).await;
            cases.push((case, hers));
        }
        restart(sim, 1, Some(Default::default()));
        pass(sim, 15).await;
        for (case, hers) in cases {
            let matter: Value = ada.require(1, &Request::get(&format!("/v1/matters/{}", case.matter))).await.unwrap();
            assert_eq!(matter["members"]["ben"], "edit");
            assert_eq!((case.matters().await, marks(ada, case.doc).await), (vec![hers], vec![]));
        }
    });
}

#[test]
fn an_edit_that_raced_a_members_removal_is_marked_unless_another_entry_lets_them_in() {
    let cases = [
        (json!({}), json!({"fay": null}), true),
        (json!({}), json!({"fay": "view"}), true),
        (json!({"group:audit": "edit"}), json!({"fay": null}), true),
        (json!({"fay": null, "group:tax": "edit"}), json!({"group:tax": null}), true),
        (json!({"fay": null, "group:*": "edit"}), json!({"group:*": "view"}), true),
        (json!({"group:tax": "edit"}), json!({"fay": null}), false),
        (json!({"group:*": "edit"}), json!({"fay": null}), false),
        (json!({"group:tax": "edit"}), json!({"group:tax": null, "eve": null}), false),
        (json!({"fay": "own"}), json!({"fay": "edit"}), false),
    ];
    for (by_agent, (before, change, is_marked)) in
        [false, true].into_iter().flat_map(|it| cases.clone().map(|case| (it, case)))
    {
        play(async move |sim, ada| {
            let case = Case::open(sim, ada).await;
            case.set(0, json!({"fay": "edit"})).await;
            case.set(0, before.clone()).await;
            let claims = |name, kind| Claims {
                groups: vec!["tax".into()],
                ..Claims::clone(&Client::new(sim, name, kind).claims)
            };
            let claims =
                if by_agent { claims("drafter", Kind::Agent).working_for("fay") } else { claims("fay", Kind::Person) };
            let writer = Client::with_claims(sim, claims);
            pass(sim, 2).await;
            write_on(2, &writer, case.doc, "Pay", "Settle").await;
            part(sim, &[2]).await;
            case.set(0, change.clone()).await;
            pass(sim, 1).await;
            write_on(2, &writer, case.doc, "days", "years").await;
            heal(sim, &[2]).await;
            let expected = Vec::from_iter(is_marked.then(|| (Why::Unauthorized, "years.".into())));
            assert_eq!(marks(ada, case.doc).await, expected, "{before} {change}");
        });
    }
}

#[test]
fn a_disabled_users_laptop_stops_serving_at_its_next_dial_and_serves_again_once_she_is_back() {
    for is_offline in [false, true] {
        play(async move |sim, ada| {
            let case = Case::open(sim, ada).await;
            let laptop = case.laptop().await;
            let read = async || case.eve.ask::<Doc>(laptop, &Request::get_in(case.doc, "?stale=true"), None).await;
            cut_off(sim, &[laptop], is_offline.into());
            case.disable(true).await;
            pass(sim, 8).await;
            assert_eq!(read().await.result.is_ok(), is_offline);
            cut_off(sim, &[laptop], -i32::from(is_offline));
            pass(sim, 8).await;
            assert_eq!(read().await.refusal(), Some(Code::Unauthorized));
            cut_off(sim, &[laptop], 1);
            restart(sim, laptop, None);
            pass(sim, 8).await;
            assert_eq!(read().await.refusal(), Some(Code::Unauthorized), "it has stored that");
            case.disable(false).await;
            heal(sim, &[laptop]).await;
            assert_eq!(read().await.result.unwrap().text, TERMS);
        });
    }
}

#[test]
fn an_agent_has_the_groups_of_its_makers_latest_sign_in() {
    play(async |sim, ada| {
        let case = Case::open(sim, ada).await;
        case.set(0, json!({"group:tax": "edit"})).await;
        let fay = sign_in(sim, 0, &["tax", "audit"]).await;
        let made: Value = fay.require(0, &Request::post("/v1/tokens", json!({"name": "Claude"}))).await.unwrap();
        let agent = Client::with_claims(sim, Claims::unverified(made["token"].as_str().unwrap()).unwrap());
        for (groups, is_in) in [(&["audit"][..], false), (&["tax"], true), (&[], false)] {
            sign_in(sim, 1, groups).await;
            let read = agent.ask::<Doc>(2, &Request::get_in(case.doc, ""), None).await;
            let list: DocList = agent.require(2, &Request::get("/v1/docs")).await.unwrap();
            let me: Value = agent.require(2, &Request::get("/v1/me")).await.unwrap();
            assert_eq!((read.result.is_ok(), list.docs.len()), (is_in, is_in.into()), "{groups:?}");
            assert_eq!(me["groups"].as_array().map_or(0, Vec::len), groups.len());
        }
    });
}

#[test]
fn a_sign_out_is_dropped_a_week_after_its_token_has_expired_and_no_old_disk_brings_it_back() {
    play_on(3, usual(), async |sim, ada| {
        let sign_out = async || {
            let fay = sign_in(sim, 0, &[]).await;
            fay.require::<Value>(0, &Request::post("/v1/tokens/revoke", json!({"token": fay.claims.id})))
                .await
                .unwrap();
            pass(sim, 2).await;
            assert_eq!(fay.ask::<Value>(2, &Request::get("/v1/me"), None).await.refusal(), Some(Code::Unauthorized));
            fay
        };
        let holders = |client: &Client| {
            let has_it = |node: &retract_sync::Node| node.revocations().any(|it| it.contains(&client.claims.id));
            sim.world().peers.iter().filter(|peer| peer.peek(has_it) == Some(true)).count()
        };
        let first = sign_out().await;
        revoke(sim, 0, ada).await;
        let old = sim.world().peers[2].disk.durable_copy();
        for (days, expected) in [(6, 3), (9, 0), (0, 0)] {
            (0..3).for_each(|peer| sim.world().peers[peer].set_skew(days * DAY_MS));
            (0..3).for_each(|peer| restart(sim, peer, (peer == 2).then(|| old.durable_copy())));
            pass(sim, 15).await;
            // The last comes after clocks that were far ahead have been set right.
            let latest = sign_out().await;
            assert_eq!([&first, &latest, ada].map(holders), [expected, 3, 3], "after {days} days");
        }
    });
}
