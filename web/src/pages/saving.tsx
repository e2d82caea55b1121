// Where the user's typing is, in words that are always true.

import { useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { messageOf } from "../api/client";
import type { LiveDocument } from "../sync/document";
import type { SaveState } from "../sync/safety";
import type { Obstacle } from "../sync/session";
import { count, list } from "../ui/format";
import { Dialog, Icon } from "../ui/parts";
import { download } from "./files";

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
  }[state];
}

const CALM: SaveState[] = ["saved", "saving"];

function detailOf({ state, safety, storageFailed }: LiveDocument): string {
  if (CALM.includes(state.value)) return `Connected to ${safety.machine.value}.`;
  if (state.value === "one-machine") {
    const machines = safety.missing.value.map(({ machine }) => machine);
    const where = list(machines) || safety.holder.value || safety.machine.value;
    return `The latest changes are only on ${where}. They are copied as soon as it reaches another replica.`;
  }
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
      {children}
    </div>
  );
}

function Download({ doc }: { doc: LiveDocument }) {
  const { session } = doc;
  return doc.ready.value ? (
    <button onClick={() => download(doc.title.value, session.text!.toString())}>Download my version</button>
  ) : (
    <button onClick={() => download("Unsaved typing", session.outbox.words)}>Download what I typed</button>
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
      {obstacle.lacking && doc.ready.value && <button onClick={() => doc.sendAfresh()}>Send as new edits</button>}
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

/** What the user should know, and can do, when waiting a moment will not put everything on screen and save it. */
export function Obstacles({ doc }: { doc: LiveDocument }) {
  const [obstacle, elsewhere, missing] = [doc.obstacle.value, doc.elsewhere.value, doc.safety.missing.value];
  const machines = list(missing.map(({ machine }) => machine));
  return (
    <>
      {obstacle && <Refusal doc={doc} obstacle={obstacle} />}
      {doc.storageFailed.value && (
        <Banner text="This browser cannot store your unsaved edits, so they may not survive a reload. Keep this tab open.">
          <Download doc={doc} />
        </Banner>
      )}
      {!obstacle && missing.length > 0 && (
        <Banner
          text={`This text lacks changes that are only on ${machines}. They come back when it does, so do not make them again.`}
        >
          <button onClick={() => doc.safety.forget()}>It is gone for good</button>
        </Banner>
      )}
      {elsewhere > 0 && (
        <Banner
          text={`This text lacks ${count(elsewhere, "edit")} made in another tab. This browser keeps them, and sends them when a peer can take them.`}
        />
      )}
    </>
  );
}
