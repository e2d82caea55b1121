// An era lasts from one sign-out to the next. An account that a tab stored in an earlier one is void, also if that tab
// was closed or asleep. Each peer's address has storage of its own, so a cookie tells the others. It holds a random
// name and nothing else, and no peer reads it.

import { randomId } from "./api/client";
import { local } from "./storage";

const KEY = "retract.era.v1";
/** Browsers keep no cookie for longer. */
const MAX_AGE_S = 400 * 86_400;

export interface Era {
  /** At this address. */
  era?: string | null;
  /** On this host, and under its domain. */
  sharedEra?: string;
}

function shared(): string | undefined {
  const cookie = document.cookie.split("; ").find((each) => each.startsWith(`${KEY}=`));
  return cookie?.slice(KEY.length + 1);
}

export function presentEra(): Era {
  return { era: local.text(KEY), sharedEra: shared() };
}

/** A cookie that has gone is no sign-out. */
export function isPresent({ era, sharedEra }: Era): boolean {
  return (era ?? undefined) === local.text(KEY) && (shared() ?? sharedEra) === sharedEra;
}

export function endEra(): void {
  const [name, labels] = [randomId(), location.hostname.split(".")];
  local.write(KEY, name);
  // The browser takes the host and the domains above it that one owner has, and refuses the rest.
  for (const domain of labels.map((_, from) => labels.slice(from).join(".")))
    document.cookie = `${KEY}=${name}; domain=${domain}; path=/; max-age=${MAX_AGE_S}; samesite=strict`;
}
