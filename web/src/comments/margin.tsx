// The threads beside the page, each as near to its words as the others allow.

import { useSignal } from "@preact/signals";
import { useLayoutEffect, useRef } from "preact/hooks";
import { messageOf } from "../api/client";
import type { Comment, Me, Thread } from "../api/types";
import { cited } from "../review/spots";
import { count, when } from "../ui/format";
import { attempt, notifyBusy } from "../ui/notices";
import { Act, Avatar, Dialog, Icon, Menu, Problem } from "../ui/parts";
import { nameOf } from "../word/authors";
import type { Comments } from "./comments";

const GAP_PX = 8;

interface Props {
  comments: Comments;
  me: Me;
}

function Said({ comments, me, said, thread }: Props & { said: Comment; thread: Thread }) {
  const { comment, author, shared, text } = said;
  const deleting = useSignal(false);
  const [isFirst, editable] = [comment === thread.comment, !comments.doc.readOnly.value];
  const verb = thread.resolved ? "Reopen" : "Resolve";
  return (
    <div class={shared ? "said shared" : "said"}>
      <div class="row">
        <Avatar author={nameOf(said)} kind={said.kind} />
        <span class="summary grow">
          <strong>{nameOf(said)}</strong>{" "}
          <span class="muted">
            {said.outside && "Outside · "}
            {when(said.created_ms)}
          </span>
        </span>
        {editable && isFirst && (
          <Act
            class="quiet square"
            about={[comment, verb, thread.replies.length]}
            aria-label={verb}
            title={verb}
            onClick={() => attempt(comments.change(comment, "resolve", { resolved: !thread.resolved }))}
          >
            <Icon name={thread.resolved ? "undo" : "check"} />
          </Act>
        )}
        {editable && me.kind !== "agent" && (
          <Menu label={`Options for the comment by ${nameOf(said)}`} face={<Icon name="more" />}>
            <button onClick={() => attempt(comments.change(comment, "share", { shared: !shared }))}>
              {shared ? "Make internal" : "Mark as shared"}
            </button>
            {(author === me.author || me.kind === "admin") && (
              <button onClick={() => (deleting.value = true)}>Delete</button>
            )}
          </Menu>
        )}
      </div>
      <p>{text}</p>
      {shared && thread.shared && <span class="badge blue">Shared: the other side may see it</span>}
      {shared && !thread.shared && <p class="caution">Not sent while the comment that it answers is internal.</p>}
      {deleting.value && (
        <Dialog
          title="Delete this comment?"
          action="Delete for everyone"
          submit={() => comments.change(comment, "delete", {})}
          onClose={() => (deleting.value = false)}
        >
          <p>
            It cannot be brought back
            {isFirst &&
              thread.replies.length > 0 &&
              `, nor can its ${count(thread.replies.length, "reply", "replies")}`}
            .
          </p>
        </Dialog>
      )}
    </div>
  );
}

function Writing({ comments, me, id, thread }: Props & { id: string; thread?: Thread }) {
  const [draft, isNew] = [comments.drafts.get(id), comments.isNew(id)];
  const [text, shared] = [useSignal(draft?.text ?? ""), useSignal(draft?.shared ?? false)];
  const [busy, problem] = [useSignal(false), useSignal("")];
  const verb = isNew ? "Comment" : "Reply";
  // A file's comments are internal until someone says that it was the other side's, as a shared answer does.
  const sharesThread = shared.value && thread?.outside && !thread.shared;
  const leave = () => {
    comments.activate(undefined);
    comments.view.focus();
  };
  const submit = (event: Event) => {
    event.preventDefault();
    if (busy.value) return notifyBusy();
    const form = event.target as HTMLFormElement;
    [busy.value, problem.value] = [true, ""];
    const done = () => {
      if (document.activeElement === document.body || form.contains(document.activeElement)) comments.view.focus();
      [text.value, shared.value] = ["", false];
    };
    Promise.resolve(sharesThread && comments.change(id, "share", { shared: true }))
      .then(() => comments.send(id))
      .then(done, (error: unknown) => (problem.value = messageOf(error)))
      .finally(() => (busy.value = false));
  };
  const press = ({ key, ctrlKey, metaKey, currentTarget }: KeyboardEvent) => {
    if (key === "Enter" && (ctrlKey || metaKey)) (currentTarget as HTMLFormElement).requestSubmit();
    if (key === "Escape") leave();
  };
  return (
    <form class="stack" onSubmit={submit} onKeyDown={press}>
      <textarea
        aria-label={verb}
        placeholder={verb}
        required
        maxLength={10_000}
        rows={1}
        readOnly={busy.value}
        value={text}
        onInput={({ currentTarget }) =>
          comments.write(id, { text: (text.value = currentTarget.value), shared: shared.value })
        }
      />
      <Problem text={problem.value} />
      {sharesThread && <p class="muted">This also shares the comment by {nameOf(thread)} that it answers.</p>}
      {(isNew || text.value) && (
        <div class="row">
          <label class="choice" hidden={me.kind === "agent"} title="The other side may see it">
            <input
              type="checkbox"
              checked={shared}
              onChange={({ currentTarget }) => comments.write(id, { shared: (shared.value = currentTarget.checked) })}
            />{" "}
            Shared
          </label>
          <button type="button" class="quiet" onClick={() => (comments.drafts.delete(id), leave())}>
            Cancel
          </button>
          <button class="primary" aria-disabled={busy.value}>
            {verb}
          </button>
        </div>
      )}
    </form>
  );
}

function Card({ id, ...props }: Props & { id: string }) {
  const { comments } = props;
  const [thread, isActive] = [
    comments.threads.value.find(({ comment }) => comment === id),
    comments.active.value === id,
  ];
  const isPressed = useRef(false);
  return (
    <li
      class={`thread stack${isActive ? " active" : ""}`}
      data-thread={id}
      tabIndex={0}
      // A card that becomes active may move, and the press would then end beside its button.
      onMouseDown={() => ((isPressed.current = true), setTimeout(() => (isPressed.current = false)))}
      onFocusIn={() => isActive || isPressed.current || comments.activate(id)}
      onClickCapture={() => isActive || comments.activate(id)}
    >
      {comments.isOrphan(id) && (
        <p class="caution" role="alert">
          This thread was deleted. You can send your reply as a new comment.
        </p>
      )}
      {thread?.resolved && <span class="badge good">Resolved</span>}
      {thread?.detached && <span class="badge amber">Its words are no longer in the text</span>}
      {thread?.first_quote && <p class="muted">It was on {cited([thread.first_quote])}.</p>}
      {thread &&
        [thread, ...thread.replies].map((said) => <Said key={said.comment} {...props} said={said} thread={thread} />)}
      {(isActive || comments.drafts.get(id)) && !comments.doc.readOnly.value && (
        <Writing {...props} id={id} thread={thread} />
      )}
    </li>
  );
}

/** The active card stands beside its words. The others make way, upwards and downwards. */
function arrange(list: HTMLElement, comments: Comments): void {
  const { view } = comments;
  const read = () => {
    const { top } = list.getBoundingClientRect();
    return [...(list.children as HTMLCollectionOf<HTMLElement>)].map((card) => {
      const at = comments.placeOf(card.dataset.thread!)?.from ?? 0;
      const wanted = view.coordsAtPos(at)?.top ?? view.documentTop + view.lineBlockAt(at).top;
      return { card, top: wanted - top - GAP_PX, room: card.offsetHeight + GAP_PX };
    });
  };
  const write = (cards: ReturnType<typeof read>) => {
    for (let index = cards.findIndex(({ card }) => card.classList.contains("active")) - 1; index >= 0; index--)
      cards[index]!.top = Math.min(cards[index]!.top, cards[index + 1]!.top - cards[index]!.room);
    let free = GAP_PX;
    for (const { card, top, room } of cards) {
      card.style.top = `${Math.max(top, free)}px`;
      free = Math.max(top, free) + room;
    }
  };
  write(read());
}

export function Margin(props: Props) {
  const { comments } = props;
  const list = useRef<HTMLUListElement>(null);
  const near = comments.near.value;
  useLayoutEffect(() => {
    const layOut = () => arrange(list.current!, comments);
    const sizes = new ResizeObserver(layOut);
    for (const card of list.current!.children) sizes.observe(card);
    layOut();
    comments.onLayout = layOut;
    return () => {
      comments.onLayout = undefined;
      sizes.disconnect();
    };
  }, [near]);
  return (
    <ul aria-label="Comments" ref={list}>
      {near.map((id) => (
        <Card key={id} {...props} id={id} />
      ))}
    </ul>
  );
}
