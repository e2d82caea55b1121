// Puts this browser's version back into a document that has lost part of it, as ordinary typing.
//
// Nobody knows which differences the cluster lost and which are colleagues' work since. So the user sees each, and none
// that deletes anything is ticked for them.

import type { ChangeSet, Text } from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import { useSignal } from "@preact/signals";
import { useLayoutEffect } from "preact/hooks";
import { Difference } from "../review/cards";
import { textOf, wordDiff } from "../sync/changes";
import type { LiveDocument } from "../sync/document";
import { count } from "../ui/format";
import { Dialog } from "../ui/parts";

const CONTEXT = 40;

interface Offer {
  from: number;
  to: number;
  words: Parameters<typeof Difference>[0];
  ticked: boolean;
  /** Someone has edited there since it was listed. */
  outdated?: boolean;
}

function offersFor(text: Text, own: string): Offer[] {
  const present = text.toString();
  return wordDiff(present, own).map(({ fromA: from, toA: to, fromB, toB }) => {
    const [before, after] = [present.slice(Math.max(0, from - CONTEXT), from), present.slice(to, to + CONTEXT)];
    const words = { before, removed: present.slice(from, to), inserted: own.slice(fromB, toB), after };
    return { from, to, words, ticked: from === to };
  });
}

function follow(offer: Offer, changes: ChangeSet): Offer {
  const outdated = offer.outdated || changes.touchesRange(offer.from, offer.to) !== false;
  return { ...offer, from: changes.mapPos(offer.from), to: changes.mapPos(offer.to), outdated };
}

/** `done` is called if nothing of the version is left out. */
export function PutBack(props: {
  doc: LiveDocument;
  view: EditorView;
  own: string;
  done: () => Promise<void>;
  onClose: () => void;
}) {
  const { doc, view, own } = props;
  const offers = useSignal<Offer[]>([]);
  const compare = () => (offers.value = offersFor(view.state.doc, doc.screen!.shown(textOf(own)).toString()));
  useLayoutEffect(() => {
    const changed = (changes: ChangeSet) => (offers.value = offers.value.map((offer) => follow(offer, changes)));
    compare();
    doc.onChange.add(changed);
    return () => void doc.onChange.delete(changed);
  }, []);
  const tick = (ticked: boolean, only?: Offer) =>
    (offers.value = offers.value.map((offer) => (offer === (only ?? offer) ? { ...offer, ticked } : offer)));
  const chosen = offers.value.filter(({ ticked }) => ticked);
  const whole = chosen.length === offers.value.length;
  const submit = async () => {
    if (view.state.readOnly) throw new Error("This page takes no typing just now, so nothing was put back.");
    if (chosen.some(({ outdated }) => outdated)) {
      compare();
      throw new Error("Nothing was put back, because someone has just edited there. The list is now up to date.");
    }
    const changes = chosen.map(({ from, to, words }) => ({ from, to, insert: words.inserted }));
    view.dispatch({ changes, userEvent: "input.replace", filter: false });
    if (whole) await props.done();
  };
  const action = offers.value.length ? `Put back ${count(chosen.length, "change")}` : "Forget my version";
  return (
    <Dialog title="Put your version back" action={action} submit={submit} onClose={props.onClose}>
      <p>
        {offers.value.length
          ? "This is how your version differs. What it would strike out may be a colleague's newer work."
          : "The document now reads just as your version does."}
      </p>
      {offers.value.length > 1 && (
        <label class="choice">
          <input type="checkbox" checked={whole} onChange={() => tick(!whole)} /> All
        </label>
      )}
      <div class="stack offers">
        {offers.value.map((offer) => (
          <label class="choice">
            <input type="checkbox" checked={offer.ticked} onChange={() => tick(!offer.ticked, offer)} />
            <Difference {...offer.words} />
          </label>
        ))}
      </div>
    </Dialog>
  );
}
