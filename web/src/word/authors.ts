/** Who a run or a comment is by. An outsider's name is only what their file claims. */
export function nameOf({ author, outside }: { author: string; outside?: string }): string {
  return outside ?? author;
}

/** The same where no badge says that it is an outsider's. */
export function creditOf(by: { author: string; outside?: string }): string {
  return by.outside === undefined ? by.author : `${by.outside} (outside)`;
}
