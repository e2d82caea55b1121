//! Every call of the API.

use retract_api::live::{ClientMessage, PeerMessage};
use retract_api::*;
use retract_sync::Deed::{self, Manage, TakeBack};
use serde_json::Value;

use super::extract::Reply;
use super::firm::{agents, filing, matters, users};
use super::router::Precedence::{Certain, First};
use super::spec::Table;
use super::{
    Api, across, cluster, comments, docs, edits, live, operating, places, reading, reverts, runs, sharing, sweeps,
    tokens, versions,
};

/// The OpenAPI spec. `docs/openapi.json` is a copy.
pub fn openapi() -> Value {
    table().into_spec()
}

pub(super) fn table() -> Table {
    let mut table = Table::default();
    for add in
        [documents, parts, word_files, editing, reviewing, taking_back, across_documents, sweeping, firm, operating]
    {
        add(&mut table);
    }
    table
}

#[rustfmt::skip]
fn documents(table: &mut Table) {
    table.call("GET /v1/docs", "listDocs", docs::list)
        .about("List or search the cluster's documents").query::<ListDocs>().reply::<DocList>();
    table.call("POST /v1/docs", "createDoc", docs::create)
        .about("Create a document").body::<CreateDoc>().saves::<DocCreated>(201);
    table.call("GET /v1/docs/{doc}", "readDoc", docs::read)
        .about("Read a document, now or as it was").query::<ReadDoc>().reply::<Doc>();
    table.call("POST /v1/docs/{doc}/rename", "renameDoc", docs::rename)
        .about("Change the title").query::<Tries>().body::<Rename>().saves::<Receipt>(200);
    table.call("POST /v1/docs/{doc}/share", "shareDoc", sharing::share).needs(Manage).changes_rights()
        .about("Restrict a document to named authors, or open it").query::<Tries>().body::<Share>().saves::<Shared>(200);
    table.call("GET /v1/docs/{doc}/access", "readAccess", sharing::read)
        .about("Who can open a document, and who changed that").query::<ReadAccess>().reply::<Access>();
}

#[rustfmt::skip]
fn parts(table: &mut Table) {
    table.call("GET /v1/docs/{doc}/changes", "readChanges", reading::changes)
        .about("What changed between two versions, and who changed it").query::<ReadChanges>().reply::<Changes>();
    table.call("GET /v1/docs/{doc}/outline", "readOutline", reading::outline)
        .about("The headings and numbered clauses").reply::<Outline>();
    table.call("GET /v1/docs/{doc}/clauses/{clause}", "readClause", reading::clause)
        .about("One clause, by number or heading").query::<ReadClause>().reply::<ClauseText>();
    table.call("GET /v1/docs/{doc}/search", "searchDoc", reading::search)
        .about("Find a phrase").query::<Search>().reply::<Matches>();
    table.call("GET /v1/docs/{doc}/authorship", "readAuthorship", reading::authorship)
        .about("Who wrote each stretch").reply::<Authorship>();
}

#[rustfmt::skip]
fn word_files(table: &mut Table) {
    table.call("GET /v1/docs/{doc}/paragraphs", "readParagraphs", super::word::paragraphs)
        .about("Each line with its number, style, cell, format and objects").query::<ReadParagraphs>().reply::<Paragraphs>();
    table.call("POST /v1/docs/{doc}/exports", "exportDoc", super::word::exports::export).needs(Deed::Read)
        .about("Write a Word file, clean or as a redline").query::<Tries>().body::<ExportRequest>().saves::<Exported>(200);
    table.call("POST /v1/docs/{doc}/sender", "nameSender", super::word::sender::name)
        .about("Say who sent the first file, if its import did not").query::<Tries>().body::<NameSender>().saves::<Receipt>(200);
    table.call("POST /v1/docs/{doc}/imports", "importReply", super::word::imports::import)
        .about("Take in a Word file that has come back, or preview that").query::<Tries>().body::<ImportRequest>()
        .reply::<Imported>().saves::<Imported>(201);
}

#[rustfmt::skip]
fn editing(table: &mut Table) {
    table.call("POST /v1/docs/{doc}/edits", "edit", edits::edit)
        .about("Edit by offset, quote or whole text").query::<Tries>().body::<EditRequest>().saves::<EditReply>(200);
    table.call("POST /v1/docs/{doc}/edits/undo", "undoOwn", edits::undo_own).goes(Certain)
        .about("Undo or redo one's own changes").query::<Tries>().body::<UndoOwn>().saves::<EditReply>(200);
    table.call("POST /v1/docs/{doc}/runs", "openRun", runs::open)
        .about("Open a run").body::<OpenRun>().saves::<RunOpened>(201);
    table.call("GET /v1/docs/{doc}/runs", "listRuns", runs::list)
        .about("List runs, newest first").query::<Page>().reply::<RunList>();
    table.call("GET /v1/docs/{doc}/runs/{run}", "readRun", runs::read)
        .about("One run").reply::<Run>();
    table.call("GET /v1/docs/{doc}/runs/{run}/passages", "readRedline", runs::passages)
        .about("A run as readable passages").reply::<Redline>();
    table.call("POST /v1/docs/{doc}/runs/{run}/close", "closeRun", runs::close).goes(First).needs(TakeBack)
        .about("Close a run").body::<Write>().saves::<RunClosed>(200);
    table.call("GET /v1/docs/{doc}/live", "live", live::connect)
        .about("A WebSocket, whose first message carries the token").without_token()
        .socket::<ClientMessage, PeerMessage>();
}

#[rustfmt::skip]
fn reviewing(table: &mut Table) {
    table.call("POST /v1/docs/{doc}/runs/{run}/accept", "acceptRun", runs::accept)
        .about("Accept a run or some of its passages, or lift that").query::<Tries>().body::<Accept>().saves::<RunAccepted>(200);
    table.call("GET /v1/docs/{doc}/comments", "listComments", comments::list)
        .about("List threads, in the text's order").query::<PlainPage>().reply::<CommentList>();
    table.call("POST /v1/docs/{doc}/comments", "addComment", comments::add)
        .about("Begin a thread on some words").query::<Tries>().body::<AddComment>().saves::<Commented>(201);
    table.call("POST /v1/docs/{doc}/comments/{comment}/replies", "addReply", comments::reply)
        .about("Reply in a thread").query::<Tries>().body::<AddReply>().saves::<Commented>(201);
    table.call("POST /v1/docs/{doc}/comments/{comment}/resolve", "resolveThread", comments::resolve)
        .about("Resolve a thread, or open it again").query::<Tries>().body::<ResolveThread>().saves::<Receipt>(200);
    table.call("POST /v1/docs/{doc}/comments/{comment}/share", "shareComment", comments::share)
        .about("Mark a comment as one for the other side, or as internal").query::<Tries>().body::<ShareComment>().saves::<Receipt>(200);
    table.call("POST /v1/docs/{doc}/comments/{comment}/delete", "deleteComment", comments::delete)
        .about("Hide a comment, and a thread's replies").query::<Tries>().body::<Write>().saves::<Receipt>(200);
    table.call("GET /v1/docs/{doc}/versions", "listVersions", versions::list)
        .about("List named versions, newest first").query::<PlainPage>().reply::<VersionList>();
    table.call("POST /v1/docs/{doc}/versions", "nameVersion", versions::name)
        .about("Give a version a name").query::<Tries>().body::<NameVersion>().saves::<VersionNamed>(201);
}

#[rustfmt::skip]
fn taking_back(table: &mut Table) {
    table.call("POST /v1/docs/{doc}/reverts", "revert", reverts::revert).goes(First).needs(Deed::Read)
        .about("Take edits back, or preview that").query::<Tries>().body::<RevertRequest>().saves::<RevertReply>(200);
    table.call("GET /v1/docs/{doc}/reverts", "listReverts", reverts::list)
        .about("List reverts and undos, newest first").query::<Page>().reply::<RevertList>();
    table.call("GET /v1/docs/{doc}/reverts/{revert}", "readReport", reverts::report)
        .about("A revert's state and what it kept").query::<ReportQuery>().reply::<Report>();
    table.call("GET /v1/docs/{doc}/reverts/{revert}/effect", "readEffect", reverts::effect)
        .about("What a revert removed and restored").reply::<Effect>();
    table.call("POST /v1/docs/{doc}/reverts/{revert}/undo", "undoRevert", reverts::undo).goes(First).needs(TakeBack)
        .about("Undo a revert or an undo").query::<Tries>().body::<UndoRevert>().saves::<RevertReply>(200);
    table.call("GET /v1/docs/{doc}/places", "listPlaces", places::list)
        .about("The kept and stranded places that nobody has settled").reply::<Places>();
    table.call("POST /v1/docs/{doc}/places/{place}/settle", "settlePlace", places::settle).goes(First)
        .about("Settle a place for everyone").query::<Tries>().body::<Settle>().saves::<Settled>(200);
}

#[rustfmt::skip]
fn across_documents(table: &mut Table) {
    table.call("GET /v1/review", "readQueue", across::queue::read)
        .about("The runs of agents and outsiders that wait for a reviewer").query::<ReadQueue>().reply::<Queue>();
    table.call("GET /v1/search", "searchAll", across::search::search)
        .about("Find a phrase in all documents").query::<SearchAll>().reply::<Findings>();
    table.call("POST /v1/held", "held", across::held::serve).unlisted();
}

#[rustfmt::skip]
fn sweeping(table: &mut Table) {
    table.call("POST /v1/sweeps", "sweep", sweeps::start).goes(Certain)
        .about("Take back an author's runs in every document, or preview that").body::<SweepRequest>().saves::<Sweep>(200);
    table.call("GET /v1/sweeps/{sweep}", "readSweep", sweeps::read)
        .about("A sweep's progress and report").query::<ReadSweep>().reply::<Sweep>();
    table.call("POST /v1/sweeps/{sweep}/resume", "resumeSweep", sweeps::resume).goes(Certain)
        .about("Do what is left of a sweep").body::<ResumeSweep>().saves::<Sweep>(200);
    table.call("POST /v1/sweeps/{sweep}/undo", "undoSweep", sweeps::undo).goes(Certain)
        .about("Undo a sweep").body::<UndoSweep>().saves::<Sweep>(200);
    table.call("POST /v1/docs/{doc}/sweeps/{sweep}", "sweepDoc", sweeps::step).goes(Certain)
        .about("One document's part of a sweep").body::<SweepStep>().saves::<SweptDoc>(200);
}

#[rustfmt::skip]
fn firm(table: &mut Table) {
    table.call("GET /v1/matters", "listMatters", matters::list).on_a_server()
        .about("List the caller's matters").query::<ListMatters>().reply::<MatterList>();
    table.call("POST /v1/matters", "createMatter", matters::create).on_a_server().changes_rights()
        .about("Make a matter, closed to all but its members").body::<CreateMatter>().saves::<MatterSaved>(201);
    table.call("GET /v1/matters/{matter}", "readMatter", matters::read).on_a_server()
        .about("A matter's members, and for its owners its walls and history").reply::<Matter>();
    table.call("POST /v1/matters/{matter}/members", "setMembers", matters::set_members).on_a_server().changes_rights().goes(Certain)
        .about("Add, change or remove members").body::<SetMembers>().saves::<MatterSaved>(200);
    table.call("POST /v1/matters/{matter}/walls", "setWall", matters::set_wall).on_a_server().changes_rights().goes(First)
        .about("Wall an author off from a matter, or lift that").body::<SetWall>().saves::<Recorded>(200);
    table.call("POST /v1/docs/{doc}/file", "fileDoc", filing::file).on_a_server().changes_rights().needs(TakeBack)
        .about("Put a document in a matter").query::<Tries>().body::<FileDoc>().saves::<Receipt>(200);
    table.call("POST /v1/docs/{doc}/trash", "trashDoc", filing::trash).changes_rights().needs(Manage)
        .about("Put a document in the trash, or take it out").query::<Tries>().body::<TrashDoc>().saves::<Receipt>(200);
    table.call("GET /v1/users", "listUsers", users::list).on_a_server()
        .about("List those who have signed in").query::<ListUsers>().reply::<UserList>();
    table.call("POST /v1/users/{name}/disable", "disableUser", users::disable).on_a_server().changes_rights().goes(First)
        .about("Stop every token of a name or for it, or lift that").body::<DisableUser>().saves::<Recorded>(200);
    table.call("POST /v1/users/{name}/release", "releaseUser", users::release).on_a_server().changes_rights()
        .about("Let another account at the provider sign in under a name").body::<Write>().saves::<Recorded>(200);
    table.call("GET /v1/tokens", "listTokens", agents::list).on_a_server()
        .about("List the tokens of the caller's agents").reply::<TokenList>();
    table.call("POST /v1/tokens", "createToken", agents::create).on_a_server().changes_rights()
        .about("Make a token for an agent that works for the caller").body::<CreateToken>().saves::<TokenCreated>(201);
}

#[rustfmt::skip]
fn operating(table: &mut Table) {
    table.call("GET /v1/health", "health", operating::health)
        .about("Whether this peer is ready").without_token().reply::<Health>();
    table.call("GET /v1/ready", "ready", operating::ready)
        .about("The same, for a load balancer").without_token().reply::<Health>().status::<Health>(503, "Not ready.");
    table.call("GET /v1/openapi.json", "readSpec", async |_: Api| Reply::ok(openapi()))
        .about("This spec").reply::<Spec>();
    table.call("GET /v1/me", "me", cluster::me)
        .about("What the token allows").reply::<Me>();
    table.call("GET /v1/cluster", "readCluster", cluster::status)
        .about("Whether everything is safe").reply::<ClusterStatus>();
    table.call("POST /v1/cluster/drain", "drain", operating::drain)
        .about("Move every document off a machine, or call that off").body::<Drain>().reply::<Draining>();
    table.call("POST /v1/cluster/losses/accept", "acceptLoss", operating::accept_loss)
        .about("End the alarm over a document's lost changes").body::<AcceptLoss>().reply::<LossAccepted>();
    table.call("GET /v1/tokens/check", "checkToken", tokens::check)
        .about("Whether a token has been revoked").query::<CheckToken>().reply::<TokenChecked>();
    table.call("POST /v1/tokens/revoke", "revoke", tokens::revoke).goes(First).changes_rights()
        .about("Revoke a token, or all of an author's").body::<Revoke>().saves::<Revoked>(200);
    table.call("GET /v1/pins", "listPins", cluster::pins)
        .about("The documents that this laptop keeps").reply::<Pins>();
    table.call("PUT /v1/pins/{doc}", "pin", cluster::pin)
        .about("Keep a copy on this laptop").saves::<Pins>(200);
    table.call("DELETE /v1/pins/{doc}", "unpin", cluster::unpin)
        .about("Stop keeping a copy on this laptop").saves::<Pins>(200);
}

/// An OpenAPI 3.1 document.
#[derive(utoipa::ToSchema)]
#[schema(value_type = Object)]
struct Spec(#[expect(dead_code, reason = "only its schema is used")] Value);
