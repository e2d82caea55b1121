// Words and colours that every screen shares.

export function count(n: number, noun: string, plural = `${noun}s`): string {
  return `${n.toLocaleString("en")} ${n === 1 ? noun : plural}`;
}

export function when(ms: number): string {
  const [date, now] = [new Date(ms), new Date()];
  const time = date.toLocaleTimeString(undefined, { hour: "numeric", minute: "2-digit" });
  if (date.toDateString() === now.toDateString()) return `Today, ${time}`;
  const year = date.getFullYear() === now.getFullYear() ? undefined : "numeric";
  return `${date.toLocaleDateString(undefined, { day: "numeric", month: "short", year })}, ${time}`;
}

export function list(names: string[]): string {
  return new Intl.ListFormat("en").format(new Set(names));
}

const HUES = 10;

const hues = new Map<string, number>();

/** The class that colours an author: the same for everyone, unless this tab already uses that colour for another. */
export function hueOf(author: string): string {
  if (!hues.has(author)) {
    let hue = 0;
    for (const character of author) hue = (hue * 31 + character.codePointAt(0)!) % 9973;
    const taken = new Set(hues.values());
    while (taken.size < HUES && taken.has(hue % HUES)) hue++;
    hues.set(author, hue % HUES);
  }
  return `hue-${hues.get(author)!}`;
}

/** The start and the end of a long text. */
export function shorten(text: string, most: number): string {
  if (text.length <= most) return text;
  const start = text.slice(0, most * 0.7).replace(/\s+\S*$|[\uD800-\uDBFF]$/, "");
  return `${start} … ${text.slice(-most * 0.25).replace(/^\S*\s+|^[\uDC00-\uDFFF]/, "")}`;
}
