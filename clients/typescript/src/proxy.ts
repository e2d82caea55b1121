// Node's `fetch` knows no proxy. A bundle for a browser leaves this file out, since the browser has its own.

import { EnvHttpProxyAgent, fetch as fetchBy } from "undici";
import type { Fetch } from "./transport.js";

const THIS_MACHINE = /^(localhost|127(\.\d+){3}|\[::1])$/;
let dispatcher: EnvHttpProxyAgent | undefined;

/** Only `https` goes through the proxy, which could read the token in any other request. */
export const fetchThroughProxy: Fetch = (url, init) => {
  const { protocol, hostname } = new URL(url);
  if (protocol !== "https:" || THIS_MACHINE.test(hostname)) return fetch(url, init);
  dispatcher ??= new EnvHttpProxyAgent();
  return fetchBy(url, { ...(init as object), dispatcher }) as Promise<unknown> as Promise<Response>;
};
