// Small pieces that several screens use.

import { useSignal } from "@preact/signals";
import type { ButtonHTMLAttributes, ComponentChildren } from "preact";
import { useId, useLayoutEffect, useRef } from "preact/hooks";
import { account } from "../account";
import { messageOf } from "../api/client";
import type { AuthorKind } from "../api/types";
import { watch } from "./aim";
import { hueOf } from "./format";
import { attempt, notifyBusy, warn } from "./notices";

/** An answer that takes longer may never come, and nobody should wait for it. */
const AWAITED_MS = 4000;

const ICONS = {
  back: "M15 5l-7 7 7 7",
  close: "M6 6l12 12M18 6L6 18",
  more: "M5 12h1M11.5 12h1M18 12h1",
  search: "M11 4a7 7 0 1 0 0 14 7 7 0 0 0 0-14zM16 16l5 5",
  undo: "M9 5L4 10l5 5M4 10h11a5 5 0 0 1 0 10h-4",
  agent: "M12 3l2.2 6.8L21 12l-6.8 2.2L12 21l-2.2-6.8L3 12l6.8-2.2z",
  check: "M5 12.5l4.5 4.5L19 7.5",
  comment: "M4 5h16v11H11l-4 4v-4H4z",
  warning: "M12 4L2.5 20h19zM12 10v4.5M12 17.2v.3",
  file: "M6 3h8l4 4v14H6zM14 3v4h4M9 12h6M9 16h6",
  outline: "M4 6h16M8 12h12M8 18h12",
  panel: "M4 5h16v14H4zM15 5v14",
};

export function Icon({ name }: { name: keyof typeof ICONS }) {
  return (
    <svg class="icon" viewBox="0 0 24 24" aria-hidden="true">
      <path d={ICONS[name]} />
    </svg>
  );
}

export function IconButton(props: { icon: keyof typeof ICONS; label: string; pressed?: boolean; onClick: () => void }) {
  return (
    <button
      type="button"
      class="quiet square"
      aria-label={props.label}
      title={props.label}
      aria-pressed={props.pressed}
      onClick={props.onClick}
    >
      <Icon name={props.icon} />
    </button>
  );
}

/**
 * Every button that writes. `about` names all that it would do, so that a click counts only if that has stood still.
 * With `busy` it says that it is waiting.
 */
export function Act({
  about,
  busy,
  ...rest
}: { about: unknown; busy?: boolean } & Omit<ButtonHTMLAttributes, "about">) {
  const button = useRef<HTMLButtonElement>(null);
  useLayoutEffect(() => watch(button.current!), []);
  return <button {...rest} ref={button} data-about={JSON.stringify(about)} data-busy={busy || undefined} />;
}

/** Drawn while an answer is due that may move the buttons around it. They say meanwhile that they are waiting. */
export function Awaited() {
  const isOverdue = useSignal(false);
  useLayoutEffect(() => {
    const timer = setTimeout(() => (isOverdue.value = true), AWAITED_MS);
    return () => clearTimeout(timer);
  }, []);
  return isOverdue.value ? null : <span class="awaited" hidden />;
}

export function Avatar({ author, kind }: { author: string; kind: AuthorKind }) {
  const initials = author.split(/[\s._-]+/, 2).map((word) => [...word][0]?.toUpperCase());
  return (
    <span class={`avatar ${hueOf(author)} ${kind}`} aria-hidden="true" data-initials={initials.join("")}>
      {kind === "agent" && <Icon name="agent" />}
    </span>
  );
}

/** One choice of a few, as radio buttons, so that the arrow keys work. */
export function Switch<Value extends string>(props: {
  label: string;
  options: Record<Value, string>;
  value: Value;
  onChange: (value: Value) => void;
}) {
  const name = useId();
  return (
    <div class="switch" role="radiogroup" aria-label={props.label}>
      {(Object.keys(props.options) as Value[]).map((value) => (
        <label key={value}>
          <input type="radio" name={name} checked={value === props.value} onChange={() => props.onChange(value)} />
          <span>{props.options[value]}</span>
        </label>
      ))}
    </div>
  );
}

/** A button that opens a list of actions. Escape, a click elsewhere or a choice closes it. */
export function Menu(props: { label: string; face: ComponentChildren; children: ComponentChildren }) {
  const id = useId();
  const popover = useRef<HTMLDivElement>(null);
  const face = useRef<HTMLButtonElement>(null);
  const place = ({ currentTarget }: Event) => {
    const { bottom, top, right } = (currentTarget as HTMLElement).getBoundingClientRect();
    const vertical = bottom > innerHeight - 220 ? `bottom:${innerHeight - top + 4}px` : `top:${bottom + 4}px`;
    popover.current!.style.cssText = `${vertical};right:${innerWidth - right}px`;
  };
  const close = ({ target }: Event) => {
    if (!(target as Element).closest("button, a")) return;
    popover.current?.hidePopover();
    // A dialog gives the focus back to where it was, which must not be in the closed menu.
    if (document.activeElement === document.body || popover.current?.contains(document.activeElement))
      face.current?.focus();
  };
  return (
    <>
      <button type="button" class="quiet square" aria-label={props.label} ref={face} popovertarget={id} onClick={place}>
        {props.face}
      </button>
      <div class="menu" id={id} popover="auto" ref={popover} onClickCapture={close}>
        {props.children}
      </div>
    </>
  );
}

/**
 * A modal form. It stays open, with the reason, if `submit` fails. What has been sent cannot be cancelled, so it also
 * stays until the answer. If it goes all the same, as with its page, a failure is told in a notice.
 */
export function Dialog(props: {
  title: string;
  action?: string;
  /** What the action would do, if that can change while the dialog is open. */
  about?: string;
  submit?: (form: FormData) => Promise<void>;
  onClose: () => void;
  children: ComponentChildren;
}) {
  const dialog = useRef<HTMLDialogElement>(null);
  const [id, problem, busy] = [useId(), useSignal(""), useSignal(false)];
  useLayoutEffect(() => dialog.current!.showModal(), []);
  const submit = (event: Event) => {
    event.preventDefault();
    if (busy.value) return notifyBusy();
    if (!props.submit) return;
    [busy.value, problem.value] = [true, ""];
    const owner = account.peek();
    const fail = (error: unknown) => {
      if (dialog.current?.open) problem.value = messageOf(error);
      else if (!owner?.client.isClosed) warn(`${props.title}: ${messageOf(error)}`);
    };
    props
      .submit(new FormData(event.target as HTMLFormElement))
      .then(() => dialog.current?.close(), fail)
      .finally(() => (busy.value = false));
  };
  const holdOpen = (event: Event) => busy.value && event.preventDefault();
  return (
    <dialog ref={dialog} aria-labelledby={id} onCancel={holdOpen} onClose={props.onClose}>
      <form onSubmit={submit}>
        <h2 id={id}>{props.title}</h2>
        {props.children}
        <Problem text={problem.value} />
        <div class="actions">
          <span class="muted" role="status">
            {busy.value && "Waiting for the answer…"}
          </span>
          <button type="button" aria-disabled={busy.value} onClick={() => busy.value || dialog.current!.close()}>
            {props.action ? "Cancel" : "Close"}
          </button>
          {props.action && (
            <Act class="primary" about={[props.title, props.about]} busy={busy.value}>
              {props.action}
            </Act>
          )}
        </div>
      </form>
    </dialog>
  );
}

/** A text to take elsewhere. */
export function Copyable({ label, text }: { label: string; text: string }) {
  const copied = useSignal(false);
  const copy = () => attempt(navigator.clipboard.writeText(text).then(() => (copied.value = true)));
  return (
    <div class="row">
      <label class="grow">
        {label}
        <input readOnly value={text} onFocus={(event) => event.currentTarget.select()} />
      </label>
      {navigator.clipboard && (
        <button type="button" onClick={copy}>
          {copied.value ? "Copied" : "Copy"}
        </button>
      )}
    </div>
  );
}

export function Problem({ text }: { text: string }) {
  return text ? (
    <p class="problem" role="alert">
      {text}
    </p>
  ) : null;
}

/** A table that scrolls sideways in a narrow window. */
export function Table({ label, columns, children }: { label: string; columns: string[]; children: ComponentChildren }) {
  return (
    <div class="table" role="region" aria-label={label} tabIndex={0}>
      <table>
        <thead>
          <tr>
            {columns.map((column) => (
              <th key={column} scope="col">
                {column}
              </th>
            ))}
          </tr>
        </thead>
        <tbody>{children}</tbody>
      </table>
    </div>
  );
}
