// The bar above an open document.

import { openSearchPanel } from "@codemirror/search";
import { runScopeHandlers } from "@codemirror/view";
import { type Signal, useSignal } from "@preact/signals";
import type { Account } from "../account";
import { reveal } from "../editor/view";
import { FileDialog, setTrashed } from "../firm/filing";
import { count } from "../ui/format";
import { attempt } from "../ui/notices";
import { Avatar, Dialog, Icon, IconButton, Menu } from "../ui/parts";
import { SendDialog } from "../word/sending";
import { download, exportText, RenameDialog } from "./files";
import { AccountMenu } from "./frame";
import { SaveStatus } from "./saving";
import { ShareDialog } from "./sharing";
import type { Workspace } from "./workspace";

const MOST_FACES = 7;
const MOD = /Mac|iPhone|iPad/.test(navigator.userAgent) ? "⌘" : "Ctrl";
const SHORTCUTS = {
  [`${MOD} Z`]: "Undo your own typing",
  [`${MOD} Shift Z`]: "Redo",
  [`${MOD} B, ${MOD} I`]: "Bold, italic",
  [`${MOD} F`]: "Find and replace",
  [`${MOD} Alt M`]: "Comment on the selection, or reply in the thread at the caret",
  [`${MOD} Alt R`]: "Review the run that wrote the text at the caret",
  "Tab, Shift Tab": "Move between the outline, the page and the review",
  "↑ ↓": "Move within the outline",
  Esc: "Close the run under review",
};

function Faces({ space: { company, view } }: { space: Workspace }) {
  const present = company.present.value;
  return (
    <ul class="faces" aria-label="Also here">
      {present.slice(0, MOST_FACES).map((guest) => {
        const name = guest.kind === "agent" ? `${guest.author} (agent)` : guest.author;
        return (
          <li key={guest.author}>
            <button
              class="plain"
              title={name}
              aria-label={`Go to ${name}`}
              onClick={() => reveal(view, company.whereIs(guest.author) ?? 0, "center")}
            >
              <Avatar {...guest} />
            </button>
          </li>
        );
      })}
      {present.length > MOST_FACES && <li class="muted">+{present.length - MOST_FACES}</li>}
    </ul>
  );
}

function Shortcuts({ onClose }: { onClose: () => void }) {
  return (
    <Dialog title="Keyboard" onClose={onClose}>
      <dl class="shortcuts">
        {Object.entries(SHORTCUTS).map(([keys, effect]) => (
          <div key={keys}>
            <dt>
              <kbd>{keys}</kbd>
            </dt>
            <dd>{effect}</dd>
          </div>
        ))}
      </dl>
    </Dialog>
  );
}

const UNDOING = { "Undo my typing": { key: "z" }, "Redo my typing": { key: "y" } };
const STYLING = {
  Bold: { key: "b" },
  Italic: { key: "i" },
  Heading: { key: "2", altKey: true },
  "No heading": { key: "0", altKey: true },
};

/** What a phone has no keys for. Each presses its shortcut on the page. */
function Keyless({ space: { doc, view } }: { space: Workspace }) {
  const press = (keys: KeyboardEventInit) => {
    view.focus();
    runScopeHandlers(
      view,
      new KeyboardEvent("keydown", { ...keys, [MOD === "⌘" ? "metaKey" : "ctrlKey"]: true }),
      "editor",
    );
  };
  return Object.entries({ ...UNDOING, ...(doc.isMarkdown && STYLING) }).map(([name, keys]) => (
    <button key={name} class="narrow-only" onClick={() => press(keys)}>
      {name}
    </button>
  ));
}

export function Toolbar(props: {
  account: Account;
  space: Workspace;
  outline: Signal<boolean>;
  review: Signal<boolean>;
}) {
  const { account, space, outline, review } = props;
  const { doc, view, authors, comments } = space;
  const resolved = comments.threads.value.filter((thread) => thread.resolved).length;
  const open = comments.threads.value.length - resolved;
  const dialog = useSignal<"rename" | "file" | "share" | "send" | "keys" | undefined>(undefined);
  const common = { client: doc.client, id: doc.id, title: doc.title.value, onClose: () => (dialog.value = undefined) };
  const [title, editable] = [doc.title.value || "Untitled", !doc.readOnly.value];
  const isOwner = doc.role.value === "own";
  const find = () => openSearchPanel(view);
  const exportShown = () => {
    const [past, { unheard, lostChanges }] = [space.past.value, doc.currency];
    if (past) download(title, past.text.toString());
    else exportText(title, doc.session.text!.toString(), unheard.value, lostChanges.value);
  };
  const send = () => (dialog.value = "send");
  const pickReply = () => {
    const picker = Object.assign(document.createElement("input"), { type: "file", accept: ".docx" });
    picker.onchange = () => (space.reply.value = picker.files![0]);
    picker.click();
  };
  const share = () => (dialog.value = "share");
  return (
    <header class="bar">
      <a class="brand" href="#" title="All documents">
        <img src="icon.svg" alt="All documents" />
      </a>
      <IconButton
        icon="outline"
        label="Outline"
        pressed={outline.value}
        onClick={() => (outline.value = !outline.value)}
      />
      <h1>
        {editable ? (
          <button class="quiet" title="Rename" onClick={() => (dialog.value = "rename")}>
            {title}
          </button>
        ) : (
          title
        )}
      </h1>
      {editable ? <SaveStatus doc={doc} /> : <span class="badge">Read only</span>}
      <Faces space={space} />
      <label class="toggle wide-only">
        <input type="checkbox" role="switch" checked={authors.coloured.value} onChange={() => authors.toggle()} />
        <span>Colour by author</span>
      </label>
      <div class="row wide-only">
        <IconButton icon="search" label="Find" onClick={find} />
        {editable && <IconButton icon="comment" label="Add a comment" onClick={() => comments.begin()} />}
        <button onClick={send}>Send</button>
        {isOwner && <button onClick={share}>Share</button>}
      </div>
      <Menu label="More" face={<Icon name="more" />}>
        {editable && !space.past.value && <Keyless space={space} />}
        <button class="narrow-only" onClick={() => authors.toggle()}>
          {authors.coloured.value ? "Hide authors' colours" : "Colour by author"}
        </button>
        <button onClick={() => space.unreviewed.toggle()}>
          {space.unreviewed.isShown.value ? "Hide marks on unreviewed changes" : "Mark unreviewed changes"}
        </button>
        <button class="narrow-only" onClick={find}>
          Find
        </button>
        {isOwner && (
          <button class="narrow-only" onClick={share}>
            Share
          </button>
        )}
        {editable && (
          <button class="narrow-only" onClick={() => comments.begin()}>
            Add a comment
          </button>
        )}
        {open > 0 && <button onClick={() => comments.goToNext()}>Next of {count(open, "open thread")}</button>}
        {resolved > 0 && (
          <button onClick={() => comments.toggleResolved()}>
            {comments.showsResolved.value ? "Hide" : "Show"} {count(resolved, "resolved thread")}
          </button>
        )}
        {editable && <button onClick={() => (dialog.value = "rename")}>Rename</button>}
        <button class="narrow-only" onClick={send}>
          Send
        </button>
        {editable && <button onClick={pickReply}>Bring back their reply…</button>}
        {!doc.isWord && <button onClick={exportShown}>Export</button>}
        {isOwner && <button onClick={() => (dialog.value = "file")}>Move to a matter</button>}
        {isOwner && editable && <button onClick={() => attempt(setTrashed(common, true))}>Move to the trash</button>}
        <button onClick={() => (dialog.value = "keys")}>Keyboard shortcuts</button>
      </Menu>
      <IconButton
        icon="panel"
        label="Review panel"
        pressed={review.value}
        onClick={() => (review.value = !review.value)}
      />
      <AccountMenu account={account} />
      {dialog.value === "rename" && <RenameDialog {...common} />}
      {dialog.value === "file" && <FileDialog {...common} />}
      {dialog.value === "share" && <ShareDialog {...common} />}
      {dialog.value === "send" && <SendDialog space={space} onClose={common.onClose} />}
      {dialog.value === "keys" && <Shortcuts onClose={common.onClose} />}
    </header>
  );
}
