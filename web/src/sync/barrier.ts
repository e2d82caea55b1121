// Tells a proxy that stands in the way from a peer that is down. A browser does not say why a socket was refused, so a plain call does.

import { signal } from "@preact/signals";

const PROBE_MS = 5000;

export type Cause = "no sockets" | "sign-in";

async function probe(url: string): Promise<Cause | undefined> {
  const reply = await fetch(`${url}/v1/health`, { redirect: "manual", signal: AbortSignal.timeout(PROBE_MS) });
  if (reply.type === "opaqueredirect" || [401, 403, 511].includes(reply.status)) return "sign-in";
  if (reply.ok) return reply.headers.get("content-type")?.includes("json") ? "no sockets" : "sign-in";
}

export class Barrier {
  readonly cause = signal<Cause | undefined>(undefined);
  /** What each peer's last probe found, and whether the one before agreed. Once may be a peer that has just come back. */
  private findings = new Map<string, { cause?: Cause; isSure: boolean }>();
  private readonly probing = new Set<string>();

  async refused(url: string): Promise<void> {
    const { findings } = this;
    if (this.probing.has(url)) return;
    this.probing.add(url);
    const cause = await probe(url).catch(() => undefined);
    this.probing.delete(url);
    findings.set(url, { cause, isSure: cause === findings.get(url)?.cause });
    this.cause.value = [...this.findings.values()].find(({ cause, isSure }) => cause && isSure)?.cause;
  }

  opened(): void {
    this.findings = new Map();
    this.cause.value = undefined;
  }
}
