// An era lasts from one sign-out to the next. An account that a tab stored in an earlier one is void, also if that tab
// was closed or asleep. Each peer's address has storage of its own, so a cookie tells the others. It holds a random
// name and nothing else, and no peer reads it. Any site under the same domain can set it, so its word is enough to sign
// out, but not to destroy the last copy of a text.

import { randomId } from "./api/client";
import { local } from "./storage";

const KEY = "retract.era.v1";
/** Browsers keep no cookie for longer. */
const MAX_AGE_S = 400 * 86_400;

export interface Era {
  /** At this address. */
  era?: string | null;
  /** On this host, and under each domain above it. */
  sharedEras?: string[];
}

/** A sign-out at another host replaces only the cookies of the domains that the two have in common. */
function shared(): string[] {
  return document.cookie.split("; ").filter((each) => each.startsWith(`${KEY}=`));
}

export function presentEra(): Era {
  return { era: local.text(KEY), sharedEras: shared() };
}

/** A cookie that has gone is no sign-out. */
export function isPresent({ era, sharedEras = [] }: Era): boolean {
  return (era ?? undefined) === local.text(KEY) && shared().every((cookie) => sharedEras.includes(cookie));
}

export function endEra(): void {
  const [name, labels] = [randomId(), location.hostname.split(".")];
  local.write(KEY, name);
  // The browser takes the host and the domains above it that one owner has, and refuses the rest.
  for (const domain of labels.map((_, from) => labels.slice(from).join(".")))
    document.cookie = `${KEY}=${name}; domain=${domain}; path=/; max-age=${MAX_AGE_S}; samesite=strict`;
}
