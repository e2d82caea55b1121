// Cards do not move under the pointer. While it is in a list, a card that goes leaves a gap, and one that comes in above
// is scrolled out of the way. The list closes up when the pointer leaves.

import { STEADY_MS } from "./aim";

const LIST = ".panel-body";
const CARDS = `${LIST} :is(li, .changes > .row)`;
/** A gap of this height is drawn as the place of a card. */
const LEAST_CARD_PX = 60;

/** Keeps the lists in a panel still. Returns what ends that. */
export function keepStill(panel: HTMLElement): () => void {
  /** In a small window the whole panel scrolls, and not its list. */
  let pointer: { list: HTMLElement; scroller: HTMLElement; y: number } | undefined;
  let boxes: [HTMLElement, DOMRect][] = [];
  let measuredAt = 0;
  let scrolled: { from: number; to: number } | undefined;
  const spaced = new Set<HTMLElement>();
  const born = new WeakMap<Element, number>();

  const measure = () => {
    const cards = [...panel.querySelectorAll<HTMLElement>(CARDS)];
    for (const card of cards) if (!born.has(card)) born.set(card, performance.now());
    boxes = pointer ? cards.map((card) => [card, card.getBoundingClientRect()]) : [];
    measuredAt = pointer?.scroller.scrollTop ?? 0;
  };

  const scrollBack = (shift: () => number) => {
    const { list, scroller } = pointer!;
    const from = scrolled?.to === scroller.scrollTop ? scrolled.from : scroller.scrollTop;
    list.dataset.roomy = "";
    scroller.scrollTop += shift();
    scrolled = { from, to: scroller.scrollTop };
  };

  /** A scroll's event comes a frame late. At the very end, though, it was a shorter list that scrolled. */
  const userScroll = () => {
    const { scrollTop, scrollHeight, clientHeight } = pointer!.scroller;
    return scrollTop < measuredAt && scrollTop + clientHeight >= scrollHeight - 1 ? 0 : scrollTop - measuredAt;
  };

  const hold = () => {
    if (!pointer) return measure();
    const by = userScroll();
    const y = pointer.y + by;
    const [card, box] = boxes.find(([card, { bottom }]) => card.isConnected && bottom > y) ?? [];
    const shift = () => card!.getBoundingClientRect().top - (box!.top - by);
    if (card && shift() < -1) {
      const gap = (parseFloat(card.style.getPropertyValue("--gap")) || 0) - shift();
      card.style.setProperty("--gap", `${gap}px`);
      card.dataset.gap = gap > LEAST_CARD_PX ? "card" : "";
      spaced.add(card);
    }
    // What comes while a list is still loading, or between two cards at the user's wish, should be seen.
    const isAimedAt = card && box!.top <= y && performance.now() - born.get(card)! > STEADY_MS;
    if (isAimedAt && shift() > 1) scrollBack(shift);
    measure();
  };

  const release = () => {
    for (const card of spaced) {
      card.style.removeProperty("--gap");
      delete card.dataset.gap;
    }
    spaced.clear();
    if (scrolled && pointer!.scroller.scrollTop === scrolled.to) pointer!.scroller.scrollTop = scrolled.from;
    delete pointer?.scroller.dataset.still;
    delete pointer?.list.dataset.roomy;
    [pointer, scrolled, boxes] = [undefined, undefined, []];
  };

  const move = ({ target, clientY: y }: PointerEvent) => {
    const list = (target as Element).closest<HTMLElement>(LIST);
    if (pointer && list === pointer.list) return void (pointer.y = y);
    release();
    if (!list) return;
    pointer = { list, scroller: getComputedStyle(list).overflowY === "visible" ? panel : list, y };
    pointer.scroller.dataset.still = "";
    measure();
  };

  const [observer, ending] = [new MutationObserver(hold), new AbortController()];
  const options = { signal: ending.signal };
  observer.observe(panel, { subtree: true, childList: true, characterData: true, attributeFilter: ["open"] });
  panel.addEventListener("pointermove", move, options);
  panel.addEventListener("pointerleave", release, options);
  panel.addEventListener("scroll", measure, { ...options, capture: true });
  return () => (observer.disconnect(), ending.abort());
}
