// Where the user's typing is, in words that are always true.

import type { EditorView } from "@codemirror/view";
import { useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { account } from "../account";
import { messageOf } from "../api/client";
import type { OwnVersion } from "../sync/ahead";
import type { Cause } from "../sync/barrier";
import { OBJECT } from "../sync/changes";
import type { LiveDocument } from "../sync/document";
import type { Outbox } from "../sync/outbox";
import type { SaveState } from "../sync/safety";
import type { Obstacle } from "../sync/events";
import { Shelf } from "../sync/shelf";
import type { Withdrawals } from "../sync/withdrawals";
import { wordsIn } from "../sync/words";
import { count, list, shorten } from "../ui/format";
import { Act, Dialog, Icon } from "../ui/parts";
import { setTrashed } from "../firm/filing";
import { attempt } from "../ui/notices";
import { download, LOST_CHANGES, mayLack } from "./files";
import { PutBack } from "./putBack";

function wordsFor(state: SaveState, waiting: number): string {
  const edits = waiting ? `, ${count(waiting, "edit")} waiting` : "";
  return {
    connecting: `Connecting${edits}`,
    saved: "Saved on two machines",
    saving: "Saving…",
    "one-machine": "Only on one machine",
    unanswered: `Not saved yet${edits}`,
    offline: `Offline${edits}`,
    stuck: `Not saved${edits}`,
    ahead: "Some text is only in this browser",
    outdated: "May be out of date",
    damaged: "Some edits are lost",
  }[state];
}

const CALM: SaveState[] = ["saved", "saving"];

const DAMAGED = `This text is not whole. ${LOST_CHANGES}`;

function outdated(unheard: string[]): string {
  return `This text may be out of date. ${mayLack(unheard)}`;
}

function detailOf({ state, safety, storageFailed, currency }: LiveDocument): string {
  if (CALM.includes(state.value)) return `Connected to ${safety.machine.value}.`;
  if (state.value === "one-machine") {
    const machines = safety.missing.value.map(({ machine }) => machine);
    const where = list(machines) || safety.holder.value || safety.machine.value;
    return `The latest changes are only on ${where}. They are copied as soon as another replica can take them.`;
  }
  if (state.value === "outdated") return outdated(currency.unheard.value);
  if (state.value === "damaged") return DAMAGED;
  if (state.value === "ahead") return "The cluster lacks changes that it once had. This browser keeps your version.";
  if (storageFailed.value) return "Your edits are only in this tab. Keep it open.";
  const kept = "This browser keeps your edits, also through a reload, until they are saved.";
  return state.value === "stuck" ? kept : `Keep typing. ${kept}`;
}

export function SaveStatus({ doc }: { doc: LiveDocument }) {
  const state = doc.state.value;
  const calm = CALM.includes(state);
  const detail = detailOf(doc);
  return (
    <>
      <span class={calm ? "save-state" : "save-state amber"} data-state={state} title={detail}>
        <Icon name={calm ? "check" : "warning"} /> {wordsFor(state, calm ? 0 : doc.waiting.value + doc.elsewhere.value)}
      </span>
      {/* Spoken only when it is news, not at every keystroke. */}
      <span class="unseen" role="status">
        {calm ? "Connected" : `${wordsFor(state, 0)}. ${detail}`}
      </span>
    </>
  );
}

function Banner({ text, children }: { text: string; children?: ComponentChildren }) {
  return (
    <div class="banner amber" role="alert">
      <p class="grow">{text}</p>
      {children && <div class="row">{children}</div>}
    </div>
  );
}

function DownloadTyping({ outbox }: { outbox: Outbox }) {
  return <button onClick={() => download("Unsaved typing", wordsIn(outbox))}>Download what I typed</button>;
}

function Download({ doc }: { doc: LiveDocument }) {
  const { session } = doc;
  return doc.ready.value ? (
    <button onClick={() => download(doc.title.value, session.text!.toString())}>Download my version</button>
  ) : (
    <DownloadTyping outbox={session.outbox} />
  );
}

const LACKING =
  "Your latest edits build on changes that only an unreachable machine has. They are kept here, and are sent when it is back. If it is gone for good, send them as new edits; should it return after all, some may show twice.";

function Refusal({ doc, obstacle }: { doc: LiveDocument; obstacle: Obstacle }) {
  const discarding = useSignal(false);
  const discard = () => doc.close(true).then(() => location.reload());
  const waiting = doc.waiting.value;
  return (
    <Banner text={obstacle.lacking ? LACKING : messageOf(obstacle)}>
      {obstacle.lacking && doc.ready.value && (
        <Act about="send afresh" onClick={() => doc.sendAfresh()}>
          Send as new edits
        </Act>
      )}
      {waiting > 0 && <Download doc={doc} />}
      {waiting > 0 && <button onClick={() => (discarding.value = true)}>Discard…</button>}
      {discarding.value && (
        <Dialog
          title={`Discard ${count(waiting, "unsaved edit")}?`}
          action="Discard"
          submit={discard}
          onClose={() => (discarding.value = false)}
        >
          <p>This browser forgets them and loads the document as the peers have it.</p>
        </Dialog>
      )}
    </Banner>
  );
}

function Withdrawn({ withdrawals }: { withdrawals: Withdrawals }) {
  const all = withdrawals.all.value;
  const reasons = all.map(({ why }) =>
    why.includes("U+FFFC") ? "A reference or an image could not be moved there." : messageOf(why),
  );
  const words = all.flatMap(({ words }) => words.replaceAll(OBJECT, "") || []).join("\n\n");
  const sentences = [
    all.length > 1
      ? "Some edits of yours were refused, and are undone."
      : "An edit of yours was refused, and is undone.",
    ...new Set(reasons),
    all.some(({ withCut }) => withCut) && "What you cut goes back to its place.",
    words && `You had written: “${shorten(words, 200)}”`,
  ];
  return (
    <Banner text={sentences.filter(Boolean).join(" ")}>
      {words && <button onClick={() => download("Refused edits", words)}>Download those words</button>}
      <button onClick={() => withdrawals.dismiss()}>Dismiss</button>
    </Banner>
  );
}

const BEHIND =
  "The cluster is behind this browser: it lacks changes that it once had, as after a restore from a backup. Your version is kept here until you sign out. If a machine that has them returns, they come back by themselves.";
const awaiting = (machines: string[]) =>
  `This text lacks changes that you saw as saved. They may be on ${list(machines)}, which are out of reach, and then come back when one of those does. Do not make them again. Your version is kept here until you sign out.`;
const SET_ASIDE =
  "The cluster is behind this browser: your latest edits were typed in text that it lacked, so they were not sent. Your version has them, and is kept here until you sign out.";

function Behind({ doc, view, name, own }: { doc: LiveDocument; view?: EditorView; name: string; own: OwnVersion }) {
  const dialog = useSignal<"put back" | "discard" | undefined>(undefined);
  const [drop, close] = [() => doc.dropVersion(name), () => (dialog.value = undefined)];
  // What is put back would stand twice once they return.
  const away = own.hasTyping ? [] : doc.currency.unheard.value;
  return (
    <Banner text={own.hasTyping ? SET_ASIDE : away.length ? awaiting(away) : BEHIND}>
      {view && !doc.readOnly.value && !doc.obstacle.value && !away.length && (
        <button onClick={() => (dialog.value = "put back")}>Put my version back…</button>
      )}
      <button onClick={() => download(own.title, own.text)}>Download my version</button>
      <button onClick={() => (dialog.value = "discard")}>Discard…</button>
      {dialog.value === "put back" && !away.length && (
        <PutBack doc={doc} view={view!} own={own.text} done={drop} onClose={close} />
      )}
      {dialog.value === "discard" && (
        <Dialog title="Discard your version?" action="Discard" submit={drop} onClose={close}>
          <p>It may be the last copy of those changes. The document stays as the cluster has it.</p>
        </Dialog>
      )}
    </Banner>
  );
}

const BARRIERS: Record<Cause, string> = {
  "no sockets":
    "A peer answers, but a proxy or firewall on the way does not let WebSockets through, which editing needs. Ask whoever runs it to allow them.",
  "sign-in": "A proxy on the way to the peers wants you to sign in. This browser keeps your edits meanwhile.",
};

function Barred({ cause }: { cause: Cause }) {
  return (
    <Banner text={BARRIERS[cause]}>
      {cause === "sign-in" && <button onClick={() => location.reload()}>Reload</button>}
    </Banner>
  );
}

/** What the user should know, and can do, when waiting a moment will not put everything on screen and save it. */
export function Obstacles({ doc, view }: { doc: LiveDocument; view?: EditorView }) {
  const [obstacle, elsewhere, missing] = [doc.obstacle.value, doc.elsewhere.value, doc.safety.missing.value];
  const unheard = doc.currency.unheard.value;
  const machines = list(missing.map(({ machine }) => machine));
  return (
    <>
      {doc.trashed.value && (
        <Banner text="This document is in the trash, so it cannot be changed.">
          {doc.role.value === "own" && (
            <Act
              about="untrash"
              onClick={() => attempt(setTrashed({ client: doc.client, id: doc.id, title: doc.title.value }, false))}
            >
              Take out of the trash
            </Act>
          )}
        </Banner>
      )}
      {obstacle && <Refusal doc={doc} obstacle={obstacle} />}
      {view && doc.withdrawals.all.value.length > 0 && <Withdrawn withdrawals={doc.withdrawals} />}
      {doc.barrier.cause.value && <Barred cause={doc.barrier.cause.value} />}
      {doc.currency.lostChanges.value && <Banner text={DAMAGED} />}
      {doc.currency.needsUpgrade.value && (
        <Banner
          text={`Retract on ${doc.safety.machine.value} is too old for the cluster. Your edits are kept there, and sync once it is upgraded.`}
        />
      )}
      {/* While edits wait, the page still shows this browser's version. */}
      {!(view && obstacle?.lacking) &&
        doc.ahead.versions.value.map(([name, own]) => <Behind key={name} {...{ doc, view, name, own }} />)}
      {doc.storageFailed.value && (
        <Banner text="This browser cannot store your unsaved edits, so they may not survive a reload. Keep this tab open.">
          <Download doc={doc} />
        </Banner>
      )}
      {!obstacle && missing.length > 0 && (
        <Banner
          text={`This text lacks changes that are only on ${machines}. They come back when it does, so do not make them again.`}
        >
          <Act about={machines} onClick={() => doc.safety.forget()}>
            It is gone for good
          </Act>
        </Banner>
      )}
      {elsewhere > 0 && (
        <Banner
          text={`This text lacks ${count(elsewhere, "edit")} made in another tab. This browser keeps them, and sends them when a peer can take them.`}
        />
      )}
      {!missing.length && unheard.length > 0 && <Banner text={outdated(unheard)} />}
    </>
  );
}

/** Typing of closed documents that the browser would not store. Only its author, or nobody, is signed in to see it. */
export function UnstoredTyping() {
  const me = account.value?.me.author;
  return (
    <>
      {Shelf.unstored.value.map(({ name, author, outbox }) => (
        <div key={name} class="caution" role="alert">
          <span class="grow">
            Only this tab has {count(outbox.unsaved!.count, "unsaved edit")} by {author}, since the browser cannot store
            them. Keep it open: they are sent when {me === author ? "a peer can take them" : `${author} signs in here`}.
          </span>
          {(me ?? author) === author && <DownloadTyping outbox={outbox} />}
        </div>
      ))}
    </>
  );
}
