// Where the user's typing is, in words that are always true.

import { useSignal } from "@preact/signals";
import { messageOf } from "../api/client";
import type { LiveDocument, SaveState } from "../sync/document";
import { count } from "../ui/format";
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

export function SaveStatus({ doc }: { doc: LiveDocument }) {
  const state = doc.state.value;
  const calm = CALM.includes(state);
  const detail =
    state === "one-machine"
      ? `Your typing is on ${doc.machine.value}, which cannot reach another replica. It is copied as soon as one answers.`
      : calm
        ? `Connected to ${doc.machine.value}.`
        : "Keep typing. This browser keeps your edits, also through a reload, until they are saved.";
  return (
    <>
      <span class={calm ? "save-state" : "save-state amber"} data-state={state} title={detail}>
        <Icon name={calm ? "check" : "warning"} /> {wordsFor(state, calm ? 0 : doc.waiting.value)}
      </span>
      {/* Spoken only when it is news, not at every keystroke. */}
      <span class="unseen" role="status">
        {calm ? "Connected" : `${wordsFor(state, 0)}. ${detail}`}
      </span>
    </>
  );
}

/** What the user can do when typing cannot be saved by waiting a moment. */
export function Obstacles({ doc }: { doc: LiveDocument }) {
  const obstacle = doc.obstacle.value;
  const discarding = useSignal(false);
  const discard = () => Promise.resolve().then(() => (doc.close(true), location.reload()));
  if (!obstacle && !doc.storageFull.value) return null;
  const waiting = doc.waiting.value;
  return (
    <div class="banner amber" role="alert">
      <p class="grow">
        {!obstacle
          ? "This browser's storage is full, so your unsaved edits would not survive a reload. Keep this tab open."
          : obstacle.lacking
            ? "Your latest edits build on changes that only an unreachable machine has. They are kept here, and are sent when it is back. If it is gone for good, send them as new edits; should it return after all, some may show twice."
            : messageOf(obstacle)}
      </p>
      {obstacle?.lacking && doc.ready.value && (
        <button onClick={() => doc.session.sendAfresh()}>Send as new edits</button>
      )}
      {waiting > 0 && doc.ready.value && (
        <button onClick={() => download(doc.title.value, doc.session.text!.toString())}>Download my version</button>
      )}
      {waiting > 0 && obstacle && <button onClick={() => (discarding.value = true)}>Discard…</button>}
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
    </div>
  );
}
