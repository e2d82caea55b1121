// An open document: the outline on the left, the page in the middle, the review on the right.

import { openSearchPanel } from "@codemirror/search";
import { useSignal, useSignalEffect } from "@preact/signals";
import { render } from "preact";
import { useEffect, useLayoutEffect, useMemo, useRef } from "preact/hooks";
import type { Account } from "../account";
import { Margin } from "../comments/margin";
import { keepBookmark } from "../editor/bookmark";
import { pastView, reveal } from "../editor/view";
import { listPaste } from "../editor/paste";
import { ReviewPanel } from "../review/panel";
import { replace, route } from "../route";
import type { LiveDocument } from "../sync/document";
import { useDroppedFiles } from "../ui/drop";
import { count, hueOf } from "../ui/format";
import { attempt } from "../ui/notices";
import { onceDrawn } from "../ui/timing";
import { drawPast } from "../word/layout";
import { ReplyDialog } from "../word/reply";
import { returnFocusTo } from "./focus";
import { useTitle } from "./frame";
import { ListStart } from "./listPaste";
import { Outline } from "./outline";
import { Obstacles } from "./saving";
import { Toolbar } from "./toolbar";
import { Workspace } from "./workspace";

/** As in the style sheet. In a narrower window the outline lies over the page, so it closes once it has been used. */
const BESIDE_PX = 1000;

function Past({ space }: { space: Workspace }) {
  const { text, moment, version } = space.past.value!;
  const [holder, back] = [useRef<HTMLDivElement>(null), useRef<HTMLButtonElement>(null)];
  useLayoutEffect(() => {
    const view = pastView(text, holder.current!, space.doc);
    if (space.doc.isWord) attempt(drawPast(space.doc, view, version));
    reveal(view, space.sections.peek()[space.reading.peek()]?.at ?? 0, "start");
    back.current!.focus();
    return () => view.destroy();
  }, [text]);
  const close = () => {
    space.past.value = undefined;
    onceDrawn(() => space.view.focus());
  };
  return (
    <div class="past">
      <div class="banner">
        <p class="grow">This is the document {moment}. It cannot be edited.</p>
        <button class="primary" ref={back} onClick={close}>
          Back to the present
        </button>
      </div>
      <div class="paper" ref={holder} />
    </div>
  );
}

function Page({ account, space }: { account: Account; space: Workspace }) {
  const { view, review, authors, doc, past } = space;
  const holder = useRef<HTMLDivElement>(null);
  useLayoutEffect(() => {
    holder.current!.append(view.dom);
    view.focus();
    // The browser's own search sees only the lines that are drawn.
    const find = (event: KeyboardEvent) => {
      if (event.key !== "f" || !(event.ctrlKey || event.metaKey) || event.defaultPrevented || past.value) return;
      event.preventDefault();
      openSearchPanel(view);
    };
    addEventListener("keydown", find);
    return () => removeEventListener("keydown", find);
  }, [view]);
  useLayoutEffect(() => keepBookmark(doc.id, view), [view]);
  useLayoutEffect(() => returnFocusTo(view), [view]);
  // The margin scrolls with the text, so it is inside the editor.
  useLayoutEffect(() => {
    const margin = view.scrollDOM.appendChild(Object.assign(document.createElement("div"), { className: "margin" }));
    render(<Margin comments={space.comments} me={account.me} />, margin);
    return () => render(null, margin);
  }, [view]);
  // As on the outline, a click beside the page leaves it the caret.
  const keepCaret = (event: MouseEvent) => event.target === view.scrollDOM && event.preventDefault();
  return (
    <main class="page">
      <Obstacles doc={doc} view={view} />
      <div class="paper" ref={holder} inert={past.value !== undefined} onMouseDown={keepCaret} />
      <div class="footnotes">
        {review.mode.value === "after" && <p>Preview only. Switch to Now or Redline to type.</p>}
        {authors.coloured.value && (
          <ul class="legend" aria-label="Authors">
            {authors.legend.value.map((author) => (
              <li key={author} class={`by-author ${hueOf(author)}`}>
                {author}
              </li>
            ))}
          </ul>
        )}
      </div>
      {past.value && <Past space={space} />}
      {listPaste.value && <ListStart {...listPaste.value} />}
    </main>
  );
}

function Screen({ account, doc }: { account: Account; doc: LiveDocument }) {
  const space = useMemo(() => new Workspace(doc, account.me.author), [doc]);
  const [outline, panel] = [useSignal(innerWidth >= 1150), useSignal(innerWidth >= 850)];
  const { review } = space;
  useTitle(doc.title.value);
  useDroppedFiles(([file]) => (space.reply.value = doc.readOnly.value ? undefined : file));
  useEffect(() => () => space.stop(), [space]);
  // The address names the run under review, so that it can be sent to a colleague.
  useEffect(() => review.select(route.value.run), [route.value.run]);
  useSignalEffect(() => {
    const run = review.selected.value;
    if (run) [panel.value, space.past.value] = [true, undefined];
    if (route.peek().doc === doc.id && route.peek().run !== run) replace({ doc: doc.id, run });
  });
  // Its switch goes with the panel, and a preview takes no typing.
  useEffect(() => void (!panel.value && review.mode.value === "after" && review.show("redline")), [panel.value]);
  return (
    <>
      <Toolbar account={account} space={space} outline={outline} review={panel} />
      <div class="workspace">
        {outline.value && <Outline space={space} onGo={() => (outline.value = innerWidth >= BESIDE_PX)} />}
        <Page account={account} space={space} />
        {panel.value && <ReviewPanel space={space} />}
      </div>
      {space.reply.value && (
        <ReplyDialog
          key={space.reply.value}
          space={space}
          file={space.reply.value}
          onClose={() => (space.reply.value = undefined)}
        />
      )}
    </>
  );
}

function Opening({ doc }: { doc?: LiveDocument }) {
  const [state, waiting] = [doc?.state.value, doc?.waiting.value ?? 0];
  useTitle("");
  const failed = state === "stuck" || state === "offline";
  return (
    <main class="centred stack">
      <h1 class={failed ? "" : "patient"}>{failed ? "This document cannot be opened right now" : "Opening…"}</h1>
      {doc && <Obstacles doc={doc} />}
      {state === "offline" && !doc?.barrier.cause.value && (
        <p>No peer can be reached. It opens as soon as one answers.</p>
      )}
      {waiting > 0 && <p>This browser is keeping {count(waiting, "edit")} of yours until then.</p>}
      {failed && <a href="#">All documents</a>}
    </main>
  );
}

export function DocumentPage({ account, id }: { account: Account; id: string }) {
  const doc = useSignal<LiveDocument | undefined>(undefined);
  useEffect(() => {
    const opening = account.courier.open(id);
    attempt(opening.then((opened) => (doc.value = opened)));
    return () => void opening.then((opened) => opened.leave());
  }, []);
  return doc.value?.ready.value ? <Screen account={account} doc={doc.value} /> : <Opening doc={doc.value} />;
}
