// Chromium, and a tab of the editor as a person uses it.

import type { EditorView } from "@codemirror/view";
import { type Browser, chromium, type Page, type WebSocketRoute } from "playwright-core";
import { afterEach, beforeEach, expect } from "vitest";
import { launchOptions } from "./chromium";
import { Cluster } from "./cluster";

/** Stands between a tab and the peers, to slow its sockets or cut it off. */
export class Network {
  delayMs = 0;
  private down = false;
  private readonly sockets = new Set<WebSocketRoute>();

  constructor(private readonly page: Page) {}

  async install(): Promise<void> {
    await this.page.context().routeWebSocket(/\/live$/, (socket) => {
      if (this.down) return socket.close();
      const server = socket.connectToServer();
      const relay = (from: WebSocketRoute, to: WebSocketRoute) => {
        this.sockets.add(from);
        from.onMessage((message) => void setTimeout(() => this.sockets.has(to) && to.send(message), this.delayMs));
      };
      relay(socket, server);
      relay(server, socket);
    });
  }

  /** Closes the sockets, and loses what was on its way in either direction. */
  async cut(): Promise<void> {
    const sockets = [...this.sockets];
    this.sockets.clear();
    await Promise.all(sockets.map((socket) => socket.close().catch(() => undefined)));
  }

  async setDown(down: boolean): Promise<void> {
    this.down = down;
    await this.page.context().setOffline(down);
    if (down) await this.cut();
  }
}

/** What CodeMirror's `EditorView.findFromDOM` follows. The DOM holds only the lines on screen, so tests read the view. */
export type Content = HTMLElement & { cmTile: { view: EditorView } };

export class Tab {
  readonly network: Network;

  constructor(readonly page: Page) {
    this.network = new Network(page);
  }

  get content() {
    return this.page.getByRole("textbox", { name: "Document text" });
  }

  text(): Promise<string> {
    return this.content.evaluate((content: Content) => content.cmTile.view.state.doc.toString());
  }

  /** Selects `quote`, or puts the caret after it. */
  async place(quote: string, how: "after" | "select" = "after"): Promise<void> {
    await expect.poll(() => this.text()).toContain(quote);
    await this.content.evaluate(
      ({ cmTile: { view } }: Content, [quote, how]) => {
        const from = view.state.doc.toString().indexOf(quote);
        const head = from + quote.length;
        view.focus();
        view.dispatch({ selection: { anchor: how === "select" ? from : head, head }, scrollIntoView: true });
      },
      [quote, how] as const,
    );
  }

  /** Where a place in the text is in the window. Without a quote, the caret. */
  point(quote?: string): Promise<{ x: number; y: number }> {
    return this.content.evaluate(({ cmTile: { view } }: Content, quote) => {
      const at = quote ? view.state.doc.toString().indexOf(quote) + 2 : view.state.selection.main.head;
      const { left, top, bottom } = view.coordsAtPos(at)!;
      return { x: Math.round(left), y: Math.round((top + bottom) / 2) };
    }, quote);
  }

  type(text: string, delay = 0): Promise<void> {
    return this.page.keyboard.type(text, { delay });
  }

  press(keys: string): Promise<void> {
    return this.page.keyboard.press(keys);
  }

  button(name: string | RegExp) {
    return this.page.getByRole("button", { name, exact: true });
  }

  async shows(words: string | RegExp, within = "body"): Promise<void> {
    await expect.poll(() => this.page.locator(within).first().innerText()).toMatch(words);
  }

  saved(): Promise<void> {
    return this.shows("Saved on two machines", ".save-state");
  }
}

/** A cluster and a browser. A script error or a breach of the page's content policy fails the test. */
export class World {
  cluster!: Cluster;
  private browser!: Browser;
  private errors: string[] = [];

  static forEachTest({ machines = 3, grace = "1h" } = {}): World {
    const world = new World();
    beforeEach(() => world.start(machines, grace));
    afterEach(() => world.stop());
    return world;
  }

  private async start(machines: number, grace: string): Promise<void> {
    this.errors = [];
    [this.cluster, this.browser] = await Promise.all([
      Cluster.start(machines, grace),
      launchOptions().then((options) => chromium.launch(options)),
    ]);
  }

  private async stop(): Promise<void> {
    await this.browser.close();
    await this.cluster.stop();
    expect(this.errors).toEqual([]);
  }

  /** A browser of its own, signed in by a link to one peer. `network` puts a `Network` in front of its sockets. */
  async open(author: string, peer: number, route: Record<string, string> = {}, network = false): Promise<Tab> {
    const context = await this.browser.newContext({ viewport: { width: 1440, height: 900 }, locale: "en-GB" });
    context.on("weberror", (error) => this.errors.push(error.error().stack ?? ""));
    context.on("console", (message) => {
      if (/Content Security Policy|CodeMirror|update listener/.test(message.text())) this.errors.push(message.text());
    });
    const tab = new Tab(await context.newPage());
    if (network) await tab.network.install();
    const fragment = new URLSearchParams({ token: this.cluster.token(author), ...route });
    await tab.page.goto(`${this.cluster.peers[peer]!.url}/#${fragment.toString()}`);
    if (route.doc) await tab.saved();
    return tab;
  }

  /** Waits until these tabs and these peers all have exactly this text. */
  async agreeOn(text: string, doc: string, tabs: Tab[], peers?: number[]): Promise<void> {
    const texts = async () => [
      ...(await Promise.all(tabs.map((tab) => tab.text()))),
      ...(await this.cluster.texts(doc, peers)),
    ];
    await expect.poll(async () => [...new Set(await texts())]).toEqual([text]);
  }
}
