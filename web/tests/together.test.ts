// Two people type, cut, paste, undo, redo, reload and go offline. Each has a stretch of the contract, so its words are known.

import { expect, test } from "vitest";
import { type Content, type Tab, World } from "./browser";
import { downloaded, openWord } from "./docx";
import { generator, pick, type Random, SEED } from "./seeded";

const world = World.forEachTest();
const STEPS = Number(process.env.STEPS ?? 80);
const LEAST_CHARS = 8;
const WORDS = [" net", " 30 days", "ly", " It is due.", ", or", " $1,500", " [4](b)"];

class Lawyer {
  readonly story: string[] = [];
  /** What the stretch was before each step, and whether that step has never left the tab. */
  private done: { words: string; isUnsent: boolean }[] = [];
  private undone: typeof this.done = [];
  private isOffline = false;

  /** `words` stand between the two `ends`. */
  constructor(
    readonly tab: Tab,
    private readonly ends: [string, string],
    public words: string,
    private readonly random: Random,
  ) {}

  async step(): Promise<void> {
    const roll = this.random(20);
    if (roll < 5) await this.type();
    else if (roll < 10) await this.move();
    else if (roll < 17) await this.retrace(roll > 13);
    else if (roll < 19) await this.setOffline(!this.isOffline);
    else await this.reload();
  }

  async setOffline(isOffline: boolean): Promise<void> {
    this.story.push(isOffline ? "offline" : "online");
    await this.tab.network.setDown((this.isOffline = isOffline));
    await this.connected();
    for (const step of this.done) step.isUnsent = false;
  }

  private connected(): Promise<void> {
    return this.isOffline ? this.tab.shows("Offline", ".save-state") : this.tab.saved();
  }

  private async reload(): Promise<void> {
    await this.tab.page.reload();
    await this.connected();
    [this.done, this.undone] = [[], []];
    await this.sees("reload");
  }

  private async sees(deed: string): Promise<void> {
    this.story.push(`${deed}: ${this.words}`);
    await expect.poll(() => this.tab.text(), { message: this.story.join("\n") }).toContain(this.ends.join(this.words));
  }

  private async edit(deed: string, from: number, to: number, insert: string, keys: () => Promise<void>): Promise<void> {
    await this.tab.content.evaluate(
      ({ cmTile: { view } }: Content, [lead, from, to]) => {
        const start = view.state.doc.toString().indexOf(lead) + lead.length;
        view.focus();
        view.dispatch({ selection: { anchor: start + from, head: start + to } });
      },
      [this.ends[0], from, to] as const,
    );
    await keys();
    this.done.push({ words: this.words, isUnsent: this.isOffline });
    [this.words, this.undone] = [this.words.slice(0, from) + insert + this.words.slice(to), []];
    await this.sees(deed);
  }

  private async type(): Promise<void> {
    const [at, words] = [this.random(this.words.length + 1), pick(this.random, WORDS)];
    // A jump of the date is a pause, which begins a new step.
    await this.tab.setDate(Date.now() + 2000 * this.story.length);
    await this.edit("type", at, at, words, () => this.tab.type(words));
  }

  private async move(): Promise<void> {
    const from = this.random(this.words.length - 1);
    const taken = this.words.slice(from, from + 2 + this.random(30));
    const paste = (at = this.random(this.words.length + 1)) =>
      this.edit("paste", at, at, taken, () => this.tab.press("Control+v"));
    await this.edit("cut", from, from + taken.length, "", () => this.tab.press("Control+x"));
    if (!this.random(8)) await this.reload();
    if (!this.random(4)) await paste().then(() => this.undo(false));
    await paste();
  }

  /** To stop between a cut and its paste would leave the later steps without the object, or without any words. */
  private async retrace(redo: boolean): Promise<void> {
    const hadObject = this.words.includes("\uFFFC");
    const isBare = () => this.words.length < LEAST_CHARS || (hadObject && !this.words.includes("\uFFFC"));
    await this.undo(redo);
    for (const way of [redo, !redo]) if (isBare()) await this.undo(way);
  }

  private async undo(redo: boolean): Promise<void> {
    const [from, to] = redo ? [this.undone, this.done] : [this.done, this.undone];
    if (!from.length || (this.isOffline && !from.at(-1)!.isUnsent)) return;
    to.push({ words: this.words, isUnsent: this.isOffline });
    this.words = from.pop()!.words;
    await this.tab.press(redo ? "Control+y" : "Control+z");
    await this.sees(redo ? "redo" : "undo");
  }
}

async function openMarkdown() {
  const text = "## Fees\n\nLate sums bear interest. Term. Clause 2 outlasts the hire.\n";
  const doc = await world.cluster.author("Ines").create("Hire", text);
  const [ana, ben] = await Promise.all([world.open("Ana", 0, { doc }, true), world.open("Ben", 1, { doc }, true)]);
  return { doc, ana, ben, text };
}

test.for(["Markdown", "Word"])(
  `both screens, the peers and the file have what two people wrote in %s (seed ${SEED})`,
  { timeout: 600_000 },
  async (form) => {
    const { doc, ana, ben, text } = await (form === "Word" ? openWord(world, { network: true }) : openMarkdown());
    const [, head, hers, between, his, tail] = /^([^]*Late)(.*)(\sTerm\.)(.*)( hire\.[^]*)$/.exec(text)!;
    const random = generator(SEED);
    const lawyers = [
      new Lawyer(ana, [head!, between!], hers!, random),
      new Lawyer(ben, [between!, tail!], his!, random),
    ] as const;
    for (const tab of [ana, ben]) await tab.cached();
    ana.network.delayMs = 40;
    for (let step = 0; step < STEPS; step++) await pick(random, lawyers).step();
    for (const lawyer of lawyers) await lawyer.setOffline(false);
    const written = lawyers[0].words + between + lawyers[1].words;
    await world.agreeOn(head + written + tail, doc, [ana, ben]);
    await ana.page.reload();
    await ana.button("Send").click();
    const parts = await downloaded(ana);
    const objects = /<w:footnoteReference [^>]*>|<w:fldSimple.*?<\/w:fldSimple>|<w:fldChar [^>]*"begin".*?"end"\/>/g;
    const body = /<w:body>[^]*<\/w:body>/.exec(parts["word/document.xml"]!)![0];
    const exported = body
      .replace(objects, "\uFFFC")
      .replace(/<\/w:p>|<w:p\/>/g, "\n")
      .replace(/<[^>]*>/g, "");
    // A Word document's note follows its body, and Markdown's heading mark and empty line are no text.
    const whole = head + written + tail;
    expect(exported).toBe(whole.replace(form === "Word" ? "\uFFFC At the base rate.\n" : /^## |(?<=\n)\n/g, ""));
    if (form === "Word") expect(parts["word/footnotes.xml"]).toContain("At the base rate.");
  },
);
