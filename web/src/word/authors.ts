/** Who a run or a comment is by. An outsider's name is only what their file claims. */
export function nameOf({ author, outside }: { author: string; outside?: string }): string {
  return outside ?? author;
}
