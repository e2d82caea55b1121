// Where the user is. It lives in the URL's fragment, which browsers never send, so a sign-in link is safe from logs.

import { signal } from "@preact/signals";
import { encodeQuery } from "./api/client";

export type Route = Partial<
  Record<"token" | "page" | "doc" | "run" | "author" | "since" | "sweep" | "task" | "matter", string>
>;

export function routeIn(hash: string): Route {
  // A token may hold "+", which is not a space here.
  return Object.fromEntries(new URLSearchParams(hash.slice(1).replaceAll("+", "%2B")));
}

const read = () => routeIn(location.hash);

export const route = signal(read());
addEventListener("hashchange", () => (route.value = read()));

export function href(to: Route): string {
  return `#${encodeQuery(to).replaceAll("+", "%20")}`;
}

export function go(to: Route): void {
  location.hash = href(to);
}

/** Leaves no entry in the browser's history. */
export function replace(to: Route): void {
  history.replaceState(null, "", href(to));
  route.value = read();
}
