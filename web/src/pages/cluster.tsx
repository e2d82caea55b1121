// For the operator: is everything safe?

import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { type Account, learnPeers } from "../account";
import { type Client, line, messageOf, path } from "../api/client";
import type { ClusterStatus, Doc, DocAtRisk, Me, PeerDoubt, PeerStatus, Sickness, Twin } from "../api/types";
import { href } from "../route";
import { count, list } from "../ui/format";
import { Icon, Problem, Table } from "../ui/parts";
import { Refresher } from "../ui/refresher";
import { Frame } from "./frame";

const MOST_ROWS = 200;
/** A healthy cluster answers at once, so after this long the last answer is no longer shown as true. */
const OVERDUE_MS = 1000;
const DOUBTS: Record<PeerDoubt, string> = {
  joining: "It has not reached its cluster.",
  alone: "It knows no other machine.",
  reading_disk: "It is finding out what its disk holds.",
  counting_copies: "It is still counting its copies.",
  other_roster: "It knows other servers than this peer does.",
};

const SICKNESSES: Record<Sickness, string> = {
  cut_off: "Cut off",
  busy_processor: "Busy processor",
  slow_disk: "Slow disk",
  bad_link: "Bad link",
};

function trouble(peer: PeerStatus): number {
  return !peer.up || peer.sick || peer.disk_failure || peer.damaged || peer.unreadable || peer.refused
    ? 2
    : peer.unsaved || peer.short_of_copies || peer.behind || peer.doubt || peer.draining
      ? 1
      : 0;
}

function verdict({ safe, unsaved, short_of_copies, peers, twins, outsiders, uncounted, level }: ClusterStatus): string {
  if (safe) return "Everything is safe. Every edit is on two machines, and every document has all its copies.";
  const down = peers.filter((peer) => !peer.up && !peer.laptop).length;
  const failed = peers.filter((peer) => peer.disk_failure || peer.damaged).length;
  const unsure = peers.filter((peer) => peer.doubt).length;
  const outdated = peers.filter((peer) => peer.unreadable || (!peer.laptop && peer.level < level)).length;
  const awaited = peers.filter((peer) => peer.awaited).length;
  const refused = peers.filter((peer) => peer.refused).length;
  const reasons = [
    failed && `${count(failed, "peer has", "peers have")} disk trouble`,
    outdated && `${count(outdated, "peer needs", "peers need")} an upgrade`,
    twins.length && `${count(twins.length, "machine runs", "machines run")} under another's identity`,
    outsiders.length && `${count(outsiders.length, "machine belongs", "machines belong")} to another cluster`,
    down && `${count(down, "peer is", "peers are")} down`,
    awaited && `${count(awaited, "laptop is", "laptops are")} awaited`,
    refused && `${count(refused, "laptop has", "laptops have")} edits that the servers refuse`,
    unsure && `${count(unsure, "peer")} cannot tell yet`,
    short_of_copies && `${count(short_of_copies, "document is", "documents are")} short of copies`,
    unsaved && `${count(unsaved, "change is", "changes are")} on one machine only`,
  ].filter((reason) => reason !== 0);
  const others = uncounted ? " Some documents may have no copy in reach, and are in none of these counts." : "";
  return `Needs attention: ${reasons.length ? list(reasons) : "not every peer has answered"}.${others}`;
}

function Peers({ peers, level }: { peers: PeerStatus[]; level: number }) {
  const sorted = peers.toSorted(
    (a, b) => trouble(b) - trouble(a) || a.machine.localeCompare(b.machine, "en", { numeric: true }),
  );
  const columns = ["Machine", "State", "Address", "Release", "Documents", "Short of copies", "Unsaved", "Lag"];
  return (
    <>
      <Table label="Machines" columns={columns}>
        {sorted.slice(0, MOST_ROWS).map((peer) => (
          <tr key={peer.peer}>
            <th scope="row">
              {peer.machine} {peer.laptop && <span class="badge">Laptop</span>} <span class="muted">{peer.office}</span>
              {peer.cores > 1 && <span class="muted"> {count(peer.cores, "core")}</span>}
            </th>
            <td>
              <span class={`badge ${!peer.up ? "bad" : peer.draining ? "amber" : "good"}`}>
                {!peer.up ? "Down" : peer.draining ? "Draining" : "Up"}
              </span>
              {peer.sick && <span class="badge bad">{SICKNESSES[peer.sick] ?? "Sick"}</span>}
              {peer.damaged > 0 && <span class="badge bad">{peer.damaged} damaged</span>}
              {peer.behind > 0 && <span class="badge amber">Behind on {count(peer.behind, "document")}</span>}
              {peer.doubt && <p class="muted">{DOUBTS[peer.doubt] ?? "It cannot vouch for its figures."}</p>}
              {peer.unreadable > 0 && (
                <p class="minus">
                  Cannot read {count(peer.unreadable, "document")} that a later release wrote. Upgrade it.
                </p>
              )}
              {peer.level < level && <p class="minus">It is too old for the cluster, and syncs once it is upgraded.</p>}
              {peer.awaited && (
                <p class="minus">
                  It may hold the only copy of a saved edit, since a server has lost data or was restarted under it.
                </p>
              )}
              {peer.refused > 0 && (
                <p class="minus">
                  The servers refuse its edits in {count(peer.refused, "document")}, since it cannot prove their author.
                  Use that author's token on it once.
                </p>
              )}
              {peer.disk_failure && <p class="minus">Cannot write: {peer.disk_failure}</p>}
            </td>
            <td class="muted">{peer.url.replace(/^\w+:\/\//, "")}</td>
            <td class="muted">{peer.release || "–"}</td>
            {[peer.documents, peer.short_of_copies, peer.unsaved, `${peer.lag_ms.toLocaleString("en")} ms`].map(
              (figure) => (
                <td>{peer.up ? figure.toLocaleString("en") : "–"}</td>
              ),
            )}
          </tr>
        ))}
      </Table>
      {peers.length > MOST_ROWS && (
        <p class="muted">And {count(peers.length - MOST_ROWS, "more peer")}. Those in trouble come first.</p>
      )}
    </>
  );
}

function Copied({ twin: { machine, url, peer, laptop } }: { twin: Twin }) {
  return (
    <p class="caution">
      {machine} at {url} is a copy of {peer}, and has stopped serving. Switch it off, or start it with{" "}
      {laptop ? "a credential and a folder of its own" : "an empty folder"}.
    </p>
  );
}

function Status({ status, client }: { status: ClusterStatus; client: Client }) {
  const machines = (peers: PeerStatus[]) => new Set(peers.map((peer) => peer.machine)).size;
  const least = (figure: number) => {
    if (!status.uncounted) return figure;
    return figure ? `At least ${figure.toLocaleString("en")}` : "Unknown";
  };
  const figures = {
    "Machines up": `${machines(status.peers.filter((peer) => peer.up))} of ${machines(status.peers)}`,
    Documents: least(status.documents),
    "Short of copies": least(status.short_of_copies),
    "Unsaved changes": least(status.unsaved),
  };
  return (
    <>
      <p class={status.safe ? "reassurance" : "caution"} role="status">
        <Icon name={status.safe ? "check" : "warning"} /> {verdict(status)}
      </p>
      {status.outsiders.map(({ machine, url }) => (
        <p key={url} class="caution">
          {machine} at {url} belongs to another cluster. To bring it in, back it up and restore that into an empty
          folder.
        </p>
      ))}
      {status.twins.map((twin) => (
        <Copied key={twin.url} twin={twin} />
      ))}
      <dl class="figures">
        {Object.entries(figures).map(([name, figure]) => (
          <div key={name} class="card">
            <dt>{name}</dt>
            <dd>{figure.toLocaleString("en")}</dd>
          </div>
        ))}
      </dl>
      <h2 class="label">Machines</h2>
      <Peers peers={status.peers} level={status.level} />
      <p class="muted">The format level is {status.level}.</p>
      {(status.at_risk.length > 0 || status.short_of_copies > 0) && <AtRisk status={status} client={client} />}
    </>
  );
}

/** The status has no title for a document that the answering peer does not hold, so a replica is asked. */
function Title({ doc: { id, title }, client }: { doc: DocAtRisk; client: Client }) {
  const found = useSignal(`Document ${id.slice(0, 8)}`);
  useEffect(() => {
    const show = (doc: Doc) => (found.value = doc.title || "Untitled");
    if (!title) client.get<Doc>(path`/docs/${id}`, { brief: true }).then(show, String);
  }, [id]);
  return <a href={href({ doc: id })}>{title || found.value}</a>;
}

function AtRisk({ status, client }: { status: ClusterStatus; client: Client }) {
  const docs = status.at_risk;
  // A copy that has yet to move to its home is a copy, but the document is still counted as short.
  const isMisplaced = ({ copies, wanted, unsaved, lost_changes }: DocAtRisk) =>
    copies >= wanted && !unsaved && !lost_changes;
  const more = status.short_of_copies - docs.filter((doc) => doc.copies < doc.wanted || isMisplaced(doc)).length;
  return (
    <>
      <h2 class="label">Documents at risk</h2>
      <Table label="Documents at risk" columns={["Document", "Copies", "Edits"]}>
        {docs.map((doc) => (
          <tr key={doc.id}>
            <th scope="row">
              <Title doc={doc} client={client} />
            </th>
            <td>
              {doc.copies} of {doc.wanted}
              {isMisplaced(doc) && ", but not all at their homes"}
            </td>
            <td>
              {doc.lost_changes && <span class="badge bad">Some are lost</span>}
              {doc.unsaved ? <span class="badge amber">On one machine only</span> : !doc.lost_changes && "Saved"}
            </td>
          </tr>
        ))}
      </Table>
      {more > 0 && <p>And {count(more, "more document")} short of copies.</p>}
      <p class="muted">
        A dead machine's documents are copied elsewhere after a grace period. To add a machine, run{" "}
        <code>retract peer --join</code> on it.
      </p>
    </>
  );
}

export function ClusterPage({ account }: { account: Account }) {
  const status = useSignal<ClusterStatus | undefined>(undefined);
  const [problem, cutOff] = [useSignal(""), useSignal("")];
  useEffect(() => {
    const refresher = new Refresher(2000, async () => {
      refresher.poke();
      // A stale "everything is safe" would be worse than none.
      const doubt = () => status.value?.safe && (status.value = undefined);
      const overdue = setTimeout(doubt, OVERDUE_MS + 2 * line.roundTripMs);
      status.value = await account.client
        .get<ClusterStatus>("/cluster")
        .catch((error) => void (problem.value = messageOf(error)));
      clearTimeout(overdue);
      if (!status.value) return;
      problem.value = "";
      learnPeers(account.client, status.value);
      const me = status.value.safe ? undefined : await account.client.get<Me>("/me");
      cutOff.value = me?.cut_off ? me.machine : "";
    });
    refresher.poke();
    return () => refresher.stop();
  }, [account]);
  return (
    <Frame account={account} title="Cluster">
      <h1 class="heading">Cluster</h1>
      <Problem text={problem.value} />
      {status.value && cutOff.value && (
        <p class="caution">
          This is the view from {cutOff.value}, which reaches no other machine. The others may be well. It saves
          nothing, and hears of no revoked token, until it does.
        </p>
      )}
      {status.value ? (
        <Status status={status.value} client={account.client} />
      ) : (
        !problem.value && <p class="empty">Asking every peer…</p>
      )}
    </Frame>
  );
}
