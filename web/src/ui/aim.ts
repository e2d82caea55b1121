// A control that writes acts only on what it has shown, in that place, for the last half second.
//
// Nobody can react to a change faster than that, so a click which follows one more closely was meant for what was there
// before. Such a click does nothing, and its user is told. See journal/receipts.md.

import { notify } from "./notices";

export const STEADY_MS = 500;
/** A change that follows the user's own input so closely is its effect. */
const OWN_MS = 50;
/** What a colleague did can take this long to show, and still be why a control changed. */
const NEWS_MS = 3000;
/** Less than this takes no control from under a pointer that is aimed at it. */
const NUDGE_PX = 4;

type Point = Pick<MouseEvent, "clientX" | "clientY">;

/** What a control was about, and where. Before it appears it is about nothing. */
interface Look {
  about?: string;
  box: DOMRect;
}

interface Watched extends Look {
  /** Earlier looks, each with when it ended. */
  past: (Look & { until: number })[];
  /** The part of the window whose changes can move it. */
  region: Element;
  timer?: ReturnType<typeof setTimeout>;
  layout?: number[];
}

const controls = new Map<HTMLElement, Watched>();
/** Where controls have lately been, unless the user's own act took them away. */
let gone: { box: DOMRect; until: number; hadFocus: boolean }[] = [];
let news = { words: "", time: -Infinity };
let [frame, inputTime, downTime] = [0, -Infinity, 0];
let focused: EventTarget | null = null;
let observer: MutationObserver | undefined;
/** The control that the last press began on, and whether the click that it ends in is refused. */
const press: { control?: HTMLElement | null; isRefused?: boolean } = {};
/** What took the first click of a row. */
let first: { control: Element; words: string | null } | undefined;

/** Says what a colleague has just done, such as "Ben took back a run", for a click that comes too late. */
export function noteNews(words: string): void {
  news = { words, time: performance.now() };
}

function tell(): void {
  const what = performance.now() - news.time < NEWS_MS ? news.words : "the page changed there";
  notify(`Nothing was done: a moment before your click, ${what}. Look again.`);
}

/** Without what its scrolling parent hides. */
function boxOf(control: HTMLElement): DOMRect {
  const [own, frame] = [control, control.closest(".panel-body") ?? control].map((it) => it.getBoundingClientRect());
  const [top, bottom] = [Math.max(own!.top, frame!.top), Math.min(own!.bottom, frame!.bottom)];
  return new DOMRect(own!.left, top, own!.width, Math.max(0, bottom - top));
}

/** What no scrolling alters: a control's place in its panel, and the lengths of all that can scroll it. */
function layoutOf(control: HTMLElement): number[] {
  const scrollers = [".panel-body", "aside, dialog, main"].flatMap((kind) => control.closest(kind) ?? []);
  const { left, top } = control.getBoundingClientRect();
  const lengths = scrollers.flatMap(({ scrollHeight, clientHeight }) => [scrollHeight, clientHeight]);
  return [left, scrollers.reduce((sum, { scrollTop }) => sum + scrollTop, top), ...lengths];
}

function hasAwaited(region: Element): boolean {
  return region.getElementsByClassName("awaited").length > 0;
}

function covers({ left, right, top, bottom }: DOMRect, { clientX: x, clientY: y }: Point): boolean {
  return x >= left - 1 && x <= right + 1 && y >= top - 1 && y <= bottom + 1 && bottom > top;
}

/** A control says that it is waiting while a click would be refused, or an answer is due that may move it. */
function mark(control: HTMLElement, { timer, region }: Watched): void {
  if (timer !== undefined || control.dataset.busy || hasAwaited(region)) control.ariaDisabled = "true";
  else control.removeAttribute("aria-disabled");
}

/** Ends a control's look. */
function retire(control: HTMLElement, watched: Watched): void {
  const [{ about, box }, until] = [watched, performance.now()];
  const isLately = (look: { until: number }) => until - look.until < NEWS_MS;
  watched.past = [...watched.past.filter(isLately), { about, box, until }];
  if (until - inputTime > OWN_MS) gone = [...gone.filter(isLately), { box, until, hadFocus: control === focused }];
  clearTimeout(watched.timer);
  watched.timer = setTimeout(() => ((watched.timer = undefined), mark(control, watched)), STEADY_MS);
}

/** Compares each control with how it last looked. One that only the user's scrolling has moved has not changed. */
function survey(isScroll = false): void {
  cancelAnimationFrame(frame);
  frame = 0;
  for (const [control, watched] of controls) {
    const [about, box, old] = [control.dataset.about, boxOf(control), watched.box];
    const isSeen = box.height > 0 || old.height > 0;
    const shift = Math.max(...(["left", "right", "top"] as const).map((side) => Math.abs(box[side] - old[side])));
    const [earlier, layout] = [watched.layout, (watched.layout = layoutOf(control))];
    // A scroll's event can come after this, or with a redrawing.
    const isOnlyScrolled = isScroll || earlier?.every((px, index) => Math.abs(px - layout[index]!) <= 1);
    const hasChanged = about !== watched.about || (!isOnlyScrolled && isSeen && shift > NUDGE_PX);
    if (hasChanged) retire(control, watched);
    if (hasChanged || isScroll) Object.assign(watched, { about, box });
    mark(control, watched);
  }
}

function surveySoon(): void {
  frame ||= requestAnimationFrame(() => survey());
}

/** Watches a control, whose `data-about` names all that it would do. Returns what ends that. */
export function watch(control: HTMLElement): () => void {
  const watched: Watched = { box: new DOMRect(), past: [], region: control.closest("aside, dialog, .banner, main")! };
  controls.set(control, watched);
  retire(control, watched);
  mark(control, watched);
  observer ??= new MutationObserver(surveySoon);
  const changes = {
    subtree: true,
    childList: true,
    characterData: true,
    attributeFilter: ["data-about", "data-busy", "open", "style"],
  };
  observer.observe(watched.region, changes);
  surveySoon();
  return () => {
    retire(control, watched);
    clearTimeout(watched.timer);
    controls.delete(control);
  };
}

function controlAt({ target }: Event): HTMLElement | null {
  return (target as Element).closest<HTMLElement>("[data-about]");
}

/** Without a point, as for a key, it need only not have been about something else. */
function isSteady(control: HTMLElement, since: number, point?: Point): boolean {
  const { about, past = [] } = controls.get(control) ?? {};
  const fits = (look: Look) =>
    point ? look.about === about && covers(look.box, point) : (look.about ?? about) === about;
  return past.every((look) => look.until <= since - STEADY_MS || fits(look));
}

/** A press whose control has gone by its end makes no click at all, so it is judged here. */
function release(event: MouseEvent): void {
  if (frame) survey();
  const control = controlAt(event);
  const isLost = gone.some(({ box, until }) => until > downTime - STEADY_MS && covers(box, event));
  press.isRefused = control !== null && !isSteady(control, downTime, event);
  const isMiss = control ? press.isRefused : isLost || press.control?.isConnected === false;
  // The first click of a double one has been acted on or answered.
  if (isMiss && event.button === 0 && event.detail < 2) tell();
}

function click(event: MouseEvent): void {
  const [control, any] = [controlAt(event), (event.target as Element).closest("button, a")];
  const words = any?.textContent ?? null;
  if (event.detail < 2) first = any ? { control: any, words } : undefined;
  if (frame) survey();
  // A click can put another button under the pointer, which the second half of a double click would press unread.
  const isEcho = event.detail >= 2 && any && (control ?? (any !== first?.control || words !== first.words));
  const isLate = control && !event.detail && !isSteady(control, performance.now());
  if (isLate) tell();
  if (isEcho || isLate || (control && event.detail && press.isRefused)) {
    event.preventDefault();
    return event.stopPropagation();
  }
  inputTime = performance.now();
}

/** A control that goes takes the focus with it, and the key that was meant for it would do nothing. */
function keyDown({ key, target }: KeyboardEvent): void {
  const now = performance.now();
  const isLost = gone.some(({ hadFocus, until }) => hadFocus && until > now - NEWS_MS);
  if (target === document.body && (key === "Enter" || key === " ") && isLost) tell();
  else if (key === "Escape") inputTime = now;
}

export function guardClicks(): void {
  const early = { capture: true };
  addEventListener(
    "pointerdown",
    (event) => ([downTime, press.control] = [performance.now(), controlAt(event)]),
    early,
  );
  addEventListener("mouseup", release, early);
  addEventListener("click", click, early);
  addEventListener("keydown", keyDown, early);
  addEventListener("focusin", ({ target }) => (focused = target));
  // The page's text scrolls with every key, and holds no such control.
  const scrolled = ({ target }: Event) => (target as Element).matches?.(".cm-scroller") || survey(!frame);
  addEventListener("scroll", scrolled, early);
  addEventListener("resize", () => survey(true));
}
