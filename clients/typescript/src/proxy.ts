// Node's `fetch` knows no proxy. A bundle for a browser leaves this file out, since the browser has its own.

import { BlockList, isIP } from "node:net";
import { ProxyAgent, fetch as fetchBy } from "undici";
import type { Fetch } from "./transport.js";

const THIS_MACHINE = "localhost,127.0.0.0/8,::1";
let dispatcher: ProxyAgent | undefined;

const variable = (name: string) => process.env[name] ?? process.env[name.toUpperCase()] ?? "";

/** Only `https` goes through the proxy, which could read the token in any other request. */
export const fetchThroughProxy: Fetch = (url, init) => {
  if (!url.startsWith("https:") || spares(variable("no_proxy"), new URL(url))) return fetch(url, init);
  const proxy = variable("https_proxy");
  dispatcher ??= new ProxyAgent(proxy.includes("://") ? proxy : `http://${proxy}`);
  return fetchBy(url, { ...(init as object), dispatcher }) as Promise<unknown> as Promise<Response>;
};

/** Libraries differ on `NO_PROXY`, so clients/no_proxy.json fixes its rule. */
export function spares(noProxy: string, { hostname, port }: URL): boolean {
  const [host, ownPort] = [hostname.replace(/[[\]]/g, ""), new RegExp(`:${port || 443}$`)];
  const entries = `${THIS_MACHINE},${noProxy}`.toLowerCase().match(/[^\s,]+/g)!;
  return entries.some((entry) => {
    const name = entry.replace(ownPort, "").replace(/[[\]]/g, "");
    return name === "*" || (isIP(host) ? holds(name, host) : `.${host}`.endsWith(name.replace(/^[*.]*/, ".")));
  });
}

function holds(network: string, address: string): boolean {
  const [family, most] = isIP(address) === 4 ? (["ipv4", 32] as const) : (["ipv6", 128] as const);
  const [, first = "", bits = most] = /^(.*?)(?:\/(\d+))?$/.exec(network)!;
  if (isIP(first) !== isIP(address) || Number(bits) > most) return false;
  const list = new BlockList();
  list.addSubnet(first, Number(bits), family);
  return list.check(address, family);
}
