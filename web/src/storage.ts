// localStorage and sessionStorage, which throw when they are full and, if switched off, at their very mention.
// Nothing that is kept in them is worth failing for.

import { homeUrl } from "./home";

export const ACCOUNT = "retract.account.v1";
/** The scope of each address on this host. */
const SCOPES = "retract.scope.v1:";

export class Store {
  constructor(
    private readonly name: "localStorage" | "sessionStorage",
    private readonly scope = "",
  ) {}

  private use<Result>(work: (storage: Storage) => Result): Result | undefined {
    try {
      return work(globalThis[this.name]);
    } catch {
      return undefined;
    }
  }

  text(key: string): string | undefined {
    return this.use((storage) => storage.getItem(this.scope + key)) ?? undefined;
  }

  read<Value>(key: string): Value | undefined {
    return this.use(() => JSON.parse(this.text(key) ?? "null") as Value | null) ?? undefined;
  }

  keys(prefix: string): string[] {
    const own = (this.use(Object.keys) ?? []).filter((key) => key.startsWith(this.scope + prefix));
    return own.map((key) => key.slice(this.scope.length));
  }

  /** False if the browser refused. */
  write(key: string, text: string): boolean {
    return this.use((storage) => (storage.setItem(this.scope + key, text), true)) ?? false;
  }

  remove(key: string): void {
    this.use((storage) => storage.removeItem(this.scope + key));
  }
}

const site = new Store("localStorage");

function assign(urls: string[], scope: string): void {
  for (const url of urls)
    if (`${url}/`.startsWith(`${origin}/`) && site.text(SCOPES + url) === undefined) site.write(SCOPES + url, scope);
}

/** The names without a prefix go to the cluster at which an earlier editor was signed in, or else to the first. */
function scopeOf(home: string): string {
  for (const urls of [site.read<{ peers?: string[] }>(ACCOUNT)?.peers ?? [], [home]])
    if (!site.keys(SCOPES).length) assign(urls, "");
  return site.text(SCOPES + home) ?? (site.keys(SCOPES).length ? `${home} ` : "");
}

/** Begins every name in storage, since a proxy may serve several clusters under paths of one host. */
export const SCOPE = globalThis.location ? scopeOf(homeUrl()) : "";

/** Lets the editor at these addresses, which are this cluster's, find the same account and unsaved typing. */
export function shareStorageWith(urls: string[]): void {
  assign(urls, SCOPE);
}

/** Shared by the browser's tabs. */
export const local = new Store("localStorage", SCOPE);
export const perTab = new Store("sessionStorage", SCOPE);
