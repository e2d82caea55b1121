// The top bar and the account menu.

import { effect, signal, useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useEffect } from "preact/hooks";
import { type Account, signOut } from "../account";
import { goToProvider } from "../oauth";
import { go, href, route } from "../route";
import { local } from "../storage";
import type { OwnVersion } from "../sync/ahead";
import { attempt } from "../ui/notices";
import { Avatar, Dialog, Menu, Switch } from "../ui/parts";
import { download } from "./files";

const THEMES = { system: "Auto", light: "Light", dark: "Dark" };
const THEME_KEY = "retract.theme.v1";
const theme = signal((local.text(THEME_KEY) ?? "system") as keyof typeof THEMES);

effect(() => {
  document.documentElement.dataset.theme = theme.value;
  local.write(THEME_KEY, theme.value);
});

export function useTitle(title: string): void {
  useEffect(() => void (document.title = title ? `${title} · Retract` : "Retract"), [title]);
}

function LastCopies({ copies, onClose }: { copies: OwnVersion[]; onClose: () => void }) {
  return (
    <Dialog
      title="You are still signed in"
      action="Delete and sign out"
      submit={() => Promise.resolve(signOut())}
      onClose={onClose}
    >
      <p>
        This browser may have the last copy of some text, since no peer has said that it still has it. Signing out
        deletes that copy. Unsaved edits stay.
      </p>
      <div class="stack">
        {copies.map(({ title, text }) => (
          <button type="button" onClick={() => download(title, text)}>
            Download “{title}”
          </button>
        ))}
      </div>
    </Dialog>
  );
}

export function AccountMenu({ account: { me, courier } }: { account: Account }) {
  const copies = useSignal<OwnVersion[]>([]);
  const leave = async () => {
    copies.value = await courier.lastCopies();
    if (!copies.value.length) signOut();
  };
  return (
    <>
      <Menu label={`Account: ${me.author}`} face={<Avatar {...me} />}>
        <p>
          Signed in as <strong>{me.author}</strong>
        </p>
        <Switch label="Theme" options={THEMES} value={theme.value} onChange={(value) => (theme.value = value)} />
        {me.kind !== "agent" && <button onClick={() => go({ page: "agents" })}>Your agents</button>}
        {me.kind === "admin" && <button onClick={() => go({ page: "people" })}>People</button>}
        {me.signed_in && <button onClick={() => attempt(goToProvider())}>Sign in again</button>}
        <button onClick={() => void leave()}>Sign out here</button>
        {me.signed_in ? (
          <p class="muted">That ends this sign-in in every tab. Your agents and other browsers go on.</p>
        ) : (
          <p class="muted">
            Other browsers and unrelated addresses stay signed in. An admin can end your token everywhere with{" "}
            <code>retract revoke</code>.
          </p>
        )}
      </Menu>
      {copies.value.length > 0 && <LastCopies copies={copies.value} onClose={() => (copies.value = [])} />}
    </>
  );
}

const PAGES = [
  [undefined, "Documents"],
  ["review", "Review"],
  ["sweep", "Take back an author"],
  ["cluster", "Cluster"],
] as const;

export function Frame({ account, title, children }: { account: Account; title: string; children: ComponentChildren }) {
  useTitle(title);
  return (
    <>
      <header class="bar">
        <span class="brand">
          <img src="icon.svg" alt="" /> Retract
        </span>
        <nav aria-label="Pages">
          {PAGES.map(([page, name]) => (
            <a
              key={name}
              href={href({ page })}
              aria-current={(route.value.page ?? "documents") === (page ?? "documents") ? "page" : undefined}
            >
              {name}
            </a>
          ))}
        </nav>
        <AccountMenu account={account} />
      </header>
      <main class="sheet">{children}</main>
    </>
  );
}
