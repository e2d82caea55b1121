// The user's matters and documents, the latest first or those that a search finds, and the trash.

import type { Account } from "../account";
import { MatterFilter, useMatters } from "../firm/filing";
import { Matters } from "../firm/matters";
import { href, route } from "../route";
import { Frame } from "./frame";
import { Listing, useSearch } from "./listing";

export function HomePage({ account }: { account: Account }) {
  const [query, matters, id] = [useSearch(account.client), useMatters(account.client), route.value.matter];
  const matter = id ? (matters.find((it) => it.matter === id) ?? { matter: id, role: "view" as const }) : undefined;
  const empty = matter
    ? "No documents in this matter yet."
    : "No documents yet. Start a new one, or drop in a Word, Markdown or text file.";
  const filter = <MatterFilter matters={matters} page="documents" />;
  const heading = (
    <>
      <h1 class="grow">Documents</h1>
      <a href={href({ page: "trash" })}>Trash</a>
    </>
  );
  return (
    <Frame account={account} title="Documents">
      <Listing {...{ account, query, heading, empty, matter, filter }}>
        {!matter && <Matters account={account} words={query.value.trim()} />}
      </Listing>
    </Frame>
  );
}

export function TrashPage({ account }: { account: Account }) {
  const [query, heading] = [useSearch(account.client), <h1 class="grow">Trash</h1>];
  return (
    <Frame account={account} title="Trash">
      <Listing {...{ account, query, heading }} trashed empty="The trash is empty.">
        <p class="muted">These can be read but not changed. Nothing empties the trash.</p>
      </Listing>
    </Frame>
  );
}
