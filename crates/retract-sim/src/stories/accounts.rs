//! The provider changes someone's groups or name, and a name passes to another account.

use std::time::Duration;

use http::Method;
use retract_api::{Code, Doc};
use retract_service::Identity;
use retract_service::access::{Claims, Kind};
use serde_json::{Value, json};

use super::claims::cut_off;
use super::revoking::write_on;
use super::walls::{Case, usual};
use super::{TERMS, add_machine, pass, play, texts};
use crate::calls::{Client, Request};
use crate::tasks::Sim;

async fn try_sign_in(sim: &Sim, peer: usize, (account, name): (&str, &str), groups: &[&str]) -> Option<Client> {
    let (groups, life) = (groups.iter().map(ToString::to_string).collect(), Duration::from_secs(36_000));
    let identity = Identity { subject: account.into(), name: name.into(), groups, is_admin: false, life };
    let (answer, answered) = futures_channel::oneshot::channel();
    let service = sim.world().peers[peer].process_mut().service.clone();
    let task = async move { _ = answer.send(service.sign_in(Ok(identity), &Default::default()).await.ok()) };
    sim.world().peers[peer].process_mut().spawn(Box::pin(task));
    Some(Client::with_claims(sim, answered.await.unwrap()?))
}

/// As fay.
pub async fn sign_in(sim: &Sim, peer: usize, groups: &[&str]) -> Client {
    try_sign_in(sim, peer, ("1", "fay"), groups).await.unwrap()
}

impl Case {
    async fn for_tax(sim: &Sim, ada: &Client) -> Self {
        let case = Self::open(sim, ada).await;
        case.set(0, json!({"group:tax": "edit", "eve": null})).await;
        case
    }

    async fn shows(&self, client: &Client, peer: usize) -> bool {
        client.ask::<Doc>(peer, &Request::get_in(self.doc, "?stale=true"), None).await.result.is_ok()
    }

    async fn release_eve(&self) {
        let release = Request::post("/v1/users/eve/release", json!({"key": "k"}));
        self.admin.require::<Value>(0, &release).await.unwrap();
        pass(&self.sim, 1).await;
    }
}

#[test]
fn a_laptop_and_every_token_lose_a_group_that_their_person_has_left() {
    play(async |sim, ada| {
        let case = Case::for_tax(sim, ada).await;
        let (laptop, plain) = (add_machine(sim, &usual(), Some("fay")), Client::new(sim, "fay", Kind::Person));
        let lasting = Client::with_claims(sim, Claims { groups: vec!["tax".into()], ..Claims::clone(&plain.claims) });
        let before = sign_in(sim, 0, &["tax"]).await;
        pass(sim, 3).await;
        let pin = Request { method: Method::PUT, ..Request::get(&format!("/v1/pins/{}", case.doc)) };
        before.require::<Value>(laptop, &pin).await.unwrap();
        for is_offline in [0, 1] {
            cut_off(sim, &[laptop], is_offline);
            assert!(case.shows(&lasting, laptop).await && !case.shows(&plain, laptop).await);
            cut_off(sim, &[laptop], -is_offline);
        }
        pass(sim, 10).await;
        let after = sign_in(sim, 1, &["audit"]).await;
        pass(sim, 2).await;
        write_on(0, ada, case.doc, "30", "45").await;
        pass(sim, 2).await;
        for client in [&before, &lasting, &after] {
            assert!(!case.shows(client, 2).await && !case.shows(client, laptop).await);
        }
        assert_eq!(sim.world().peers[laptop].durable(case.doc).text(), TERMS);
        sign_in(sim, 2, &["tax"]).await;
        pass(sim, 2).await;
        assert!(case.shows(&lasting, laptop).await);
    });
}

/// The first reply that claims to lack nothing. Now and then a call cannot be passed on, and its reply says so.
async fn once_sure(client: &Client, peer: usize, request: Request, claim: &str) -> Value {
    for _ in 0..5 {
        if let Ok(reply) = client.ask::<Value>(peer, &request, None).await.result
            && reply[claim] == true
        {
            return reply;
        }
    }
    panic!("no reply is {claim}")
}

#[test]
fn a_laptop_lists_and_sweeps_by_the_groups_of_the_token() {
    for (has_signed_in, has_group) in [(true, true), (false, true), (true, false)] {
        play(async move |sim, ada| {
            let case = Case::for_tax(sim, ada).await;
            case.set(0, json!({"drafter": "edit"})).await;
            write_on(0, &Client::new(sim, "drafter", Kind::Agent), case.doc, "30", "900").await;
            let laptop = add_machine(sim, &usual(), Some("fay"));
            if has_signed_in {
                sign_in(sim, 0, &["tax"]).await;
            }
            pass(sim, 3).await;
            let (groups, plain) =
                (Vec::from_iter(has_group.then(|| "tax".into())), Client::new(sim, "fay", Kind::Person));
            let fay = Client::with_claims(sim, Claims { groups, ..Claims::clone(&plain.claims) });
            let list = once_sure(&fay, laptop, Request::get("/v1/docs"), "whole").await;
            assert_eq!(list["docs"].as_array().unwrap().len(), usize::from(has_group));
            if has_group {
                once_sure(&fay, laptop, Request::post("/v1/sweeps", json!({"author": "drafter"})), "complete").await;
                pass(sim, 2).await;
                assert_eq!(texts(ada, case.doc).await, [TERMS; 3]);
            }
        });
    }
}

#[test]
fn a_wall_follows_its_account_to_a_new_name_and_no_wall_of_the_next_bearers_does() {
    // Whether the old name is walled: before its release, after that, and once another account has it.
    let cases: [([&[bool]; 3], bool); 5] = [
        ([&[true], &[], &[]], true),
        ([&[true], &[false], &[]], true),
        ([&[], &[true], &[false]], true),
        ([&[true, false], &[], &[]], false),
        ([&[], &[], &[true]], false),
    ];
    for (walls, is_walled) in cases {
        play(async move |sim, ada| {
            let case = Case::for_tax(sim, ada).await;
            let put_up = async |walls: &[bool]| {
                for walled in walls {
                    pass(sim, 1).await;
                    case.wall(0, *walled).await;
                }
                pass(sim, 1).await;
            };
            try_sign_in(sim, 0, ("1", "eve"), &["tax"]).await.unwrap();
            put_up(walls[0]).await;
            case.release_eve().await;
            put_up(walls[1]).await;
            try_sign_in(sim, 1, ("2", "eve"), &[]).await.unwrap();
            put_up(walls[2]).await;
            let renamed = async || try_sign_in(sim, 2, ("1", "eve jones"), &["tax"]).await.unwrap();
            assert_eq!(case.shows(&renamed().await, 0).await, !is_walled, "{walls:?}");
            let lift = json!({"author": "eve jones", "walled": false});
            let lift = Request::post(&format!("/v1/matters/{}/walls", case.matter), lift);
            case.admin.require::<Value>(0, &lift).await.unwrap();
            assert!(case.shows(&renamed().await, 0).await, "{walls:?}");
        });
    }
}

#[test]
fn a_leaver_gets_nothing_back_when_her_name_is_enabled_for_a_newcomer() {
    play(async |sim, ada| {
        let case = Case::for_tax(sim, ada).await;
        let leaver = try_sign_in(sim, 0, ("1", "eve"), &["audit"]).await.unwrap();
        let made: Value = leaver.require(0, &Request::post("/v1/tokens", json!({"name": "Claude"}))).await.unwrap();
        let agent = Client::with_claims(sim, Claims::unverified(made["token"].as_str().unwrap()).unwrap());
        case.disable(true).await;
        pass(sim, 1).await;
        case.release_eve().await;
        case.disable(false).await;
        let newcomer = try_sign_in(sim, 1, ("2", "eve"), &["tax"]).await.unwrap();
        // A retry spares the newcomer.
        case.release_eve().await;
        assert!(case.shows(&newcomer, 2).await);
        for old in [&leaver, &agent, &case.eve] {
            assert_eq!(old.ask::<Value>(2, &Request::get("/v1/me"), None).await.refusal(), Some(Code::Unauthorized));
        }
        for name in ["eve jones", "eve brown"] {
            assert!(try_sign_in(sim, 0, ("1", name), &["tax"]).await.is_none());
        }
    });
}
