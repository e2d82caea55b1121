// The left of the review screen: the document's clauses, with the chosen run's changes counted in each.

import { useComputed, useSignal } from "@preact/signals";
import { useEffect, useRef } from "preact/hooks";
import { sectionIndex } from "../editor/outline";
import { reveal } from "../editor/view";
import { count } from "../ui/format";
import type { Workspace } from "./workspace";

/** As in the style sheet. A long contract has thousands of rows, so only those near the window are drawn. */
const ROW_PX = 28;
const DRAWN_ROWS = 150;
const ROWS_ABOVE = 30;

interface Row {
  index: number;
  depth: number;
  number: string;
  title: string;
  changes: number;
  places: number;
}

/** Headings and whole clauses. A clause's parts are counted in it. */
function rowsOf({ sections: signal, review }: Workspace): Row[] {
  const sections = signal.value;
  const rows: Row[] = [];
  const rowOf = sections.map(({ depth, number, title }, index) => {
    if (depth < 2 || rows.at(-1)?.depth !== 1) rows.push({ index, depth, number, title, changes: 0, places: 0 });
    return rows.at(-1)!;
  });
  const at = (item: { at: number }) => rowOf[sectionIndex(sections, item.at)] ?? { changes: 0, places: 0 };
  const study = review.study.value;
  for (const passage of study?.passages ?? []) if (!passage.reverted) at(passage).changes++;
  const places = new Map([...review.places.cards.value, ...(study?.cards ?? [])].map((card) => [card.ids[0], card]));
  for (const place of places.values()) at(place).places++;
  return rows;
}

function Entry(props: { space: Workspace; row: Row; current: boolean; first: boolean; onGo: () => void }) {
  const { space, row, current, first } = props;
  const go = () => {
    reveal(space.view, space.outline()[row.index]?.at ?? 0, "start");
    space.view.focus();
    props.onGo();
  };
  return (
    <li>
      <button
        class={`plain depth-${row.depth}`}
        tabIndex={first ? 0 : -1}
        aria-current={current ? "location" : undefined}
        title={row.title}
        onClick={go}
      >
        {row.number && <span class="number">{row.number}</span>} <span class="title">{row.title}</span>
        {row.places > 0 && (
          <span class="badge amber" title={count(row.places, "marked place")}>
            {row.places} to read
          </span>
        )}
        {row.changes > 0 && (
          <span class="badge blue" title={count(row.changes, "change")}>
            {row.changes}
            <span class="unseen"> changed</span>
          </span>
        )}
      </button>
    </li>
  );
}

/** The list is one stop for Tab, and the arrow keys move within it. */
function step(event: KeyboardEvent): void {
  const item = (event.target as Element).closest("li");
  const next = { ArrowDown: item?.nextElementSibling, ArrowUp: item?.previousElementSibling }[event.key];
  if (!next) return;
  event.preventDefault();
  next.querySelector("button")!.focus();
}

export function Outline({ space, onGo }: { space: Workspace; onGo: () => void }) {
  const rows = useComputed(() => rowsOf(space)).value;
  const scrolled = useSignal(0);
  const start = Math.max(0, Math.min(scrolled.value - ROWS_ABOVE, rows.length - DRAWN_ROWS));
  const current = rows.findLast((row) => row.index <= space.reading.value);
  const nav = useRef<HTMLElement>(null);
  // It follows the page.
  useEffect(() => {
    const pane = nav.current!;
    const list = pane.querySelector("ul")!.getBoundingClientRect().top - pane.getBoundingClientRect().top;
    const top = list + pane.scrollTop + (current ? rows.indexOf(current) : 0) * ROW_PX;
    if (top < pane.scrollTop || top + ROW_PX > pane.scrollTop + pane.clientHeight)
      pane.scrollTop = top - pane.clientHeight / 2;
  }, [current?.index]);
  return (
    <nav
      ref={nav}
      class="outline"
      aria-label="Outline"
      // A click that overshoots the page would take its caret, and the next keys would go nowhere.
      onMouseDown={(event) => event.preventDefault()}
      onScroll={(event) => (scrolled.value = Math.floor(event.currentTarget.scrollTop / ROW_PX))}
    >
      <h2 class="label">Outline</h2>
      {!rows.length && <p class="muted">Headings and numbered clauses appear here.</p>}
      <ul onKeyDown={step} style={{ height: `${rows.length * ROW_PX}px`, paddingTop: `${start * ROW_PX}px` }}>
        {rows.slice(start, start + DRAWN_ROWS).map((row, index) => (
          <Entry
            key={row.index}
            space={space}
            row={row}
            onGo={onGo}
            current={row === current}
            first={start + index === Math.min(scrolled.value, rows.length - 1)}
          />
        ))}
      </ul>
    </nav>
  );
}
