// Chromium, and a tab of the editor as a person uses it.

import { readFile } from "node:fs/promises";
import { join } from "node:path";
import type { EditorView } from "@codemirror/view";
import { type Browser, type BrowserContext, chromium, type Page, type WebSocketRoute } from "playwright-core";
import { afterAll, afterEach, beforeAll, beforeEach, expect } from "vitest";
import type { ClientMessage, Edit } from "../src/api/live";
import { launchOptions } from "./chromium";
import { Cluster } from "./cluster";
import { Line } from "./line";
import { provoke } from "./provoking";

const WINDOW = { viewport: { width: 1440, height: 900 }, locale: "en-GB" };

/** Stands between a tab and the peers, to slow its sockets or cut it off. */
export class Network {
  delayMs = 0;
  connections = 0;
  /** The URL of the one peer whose sockets get through. */
  only?: string;
  /** What the tab has sent. */
  readonly edits: { splices: Edit[] }[] = [];
  private down = false;
  private held?: (() => unknown)[];
  private readonly sockets = new Set<WebSocketRoute>();

  constructor(private readonly page: Page) {}

  async install(down: boolean): Promise<void> {
    this.down = down;
    await this.page.context().routeWebSocket(/\/live$/, (socket) => {
      if (this.down || (this.only && new URL(socket.url()).host !== new URL(this.only).host)) return socket.close();
      this.connections++;
      const server = socket.connectToServer();
      const relay = (from: WebSocketRoute, to: WebSocketRoute) => {
        this.sockets.add(from);
        from.onMessage((message) => {
          const sent = from === socket && (JSON.parse(String(message)) as ClientMessage);
          if (sent && "edit" in sent) this.edits.push(sent.edit);
          const deliver = () => setTimeout(() => this.sockets.has(to) && to.send(message), this.delayMs);
          if (this.held && !sent) this.held.push(deliver);
          else deliver();
        });
      };
      relay(socket, server);
      relay(server, socket);
    });
  }

  /** Keeps back what the peer sends, or lets it all through. */
  hold(holding: boolean): void {
    for (const deliver of this.held ?? []) deliver();
    this.held = holding ? [] : undefined;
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
    // Others can see what a dialog has written before its own reply closes it, and until then the text takes no keys.
    await this.page.locator("dialog:modal").waitFor({ state: "detached" });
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

  /** Stops the page's date, or lets it go on. Playwright's clock would also put back the timer that measures round trips. */
  setDate(time: number | undefined): Promise<void> {
    return this.page.evaluate((time) => void (Date.now = () => time ?? new Date().getTime()), time);
  }

  /** Types what one Ctrl-Z takes back. The date stands still, or a busy machine's pause would begin a new step. */
  async typeOneStep(text: string, delay = 0): Promise<void> {
    await this.setDate(Date.now());
    await this.type(text, delay);
    await this.setDate(undefined);
  }

  /** Presses keys and then types in one go, so that no answer of a peer can come between. */
  async pressAndType(
    keys: { key: string; keyCode: number; ctrlKey: boolean }[],
    text: string,
    userEvent = "input.type",
  ): Promise<void> {
    await this.content.evaluate(
      (content: Content, [keys, text, userEvent]) => {
        const { view } = content.cmTile;
        for (const key of keys) content.dispatchEvent(new KeyboardEvent("keydown", { ...key, bubbles: true }));
        view.dispatch(view.state.replaceSelection(text), { userEvent });
      },
      [keys, text, userEvent] as const,
    );
  }

  async paste(plain: string, html = ""): Promise<void> {
    await this.content.evaluate(
      (content, [plain, html]) => {
        const clipboardData = new DataTransfer();
        clipboardData.setData("text/plain", plain);
        if (html) clipboardData.setData("text/html", html);
        content.dispatchEvent(new ClipboardEvent("paste", { clipboardData, bubbles: true, cancelable: true }));
      },
      [plain, html] as const,
    );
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

  async goHome(): Promise<void> {
    await this.page.getByRole("link", { name: "All documents" }).click();
    await this.content.waitFor({ state: "detached" });
  }

  async goHomeAndBack(): Promise<void> {
    await this.goHome();
    await this.page.goBack();
    await this.saved();
  }

  /** The text as a reader sees it, without hidden marks. */
  seen(): Promise<string> {
    return this.content.evaluate((content) => {
      const copy = content.cloneNode(true) as Element;
      for (const hidden of copy.querySelectorAll(".md-hidden, [contenteditable=false]")) hidden.remove();
      return Array.from(copy.children, ({ textContent }) => textContent).join("\n");
    });
  }

  /** Another tab of the same browser, behind the same `Network`. */
  async sibling(url = this.page.url()): Promise<Tab> {
    const tab = new Tab(await provoke(await this.page.context().newPage()));
    await tab.page.goto(url);
    return tab;
  }

  /** From now on the page can be reloaded offline. */
  cached(): Promise<void> {
    return this.page.evaluate(() => navigator.serviceWorker.ready.then(() => undefined));
  }

  /**
   * Intercepts the page's calls. If that begins just as the service worker takes the page over, Chromium intercepts none,
   * for good. So it waits until a call has gone that way.
   */
  async route(...[url, handler]: Parameters<Page["route"]>): Promise<void> {
    await expect.poll(() => this.page.evaluate(() => navigator.serviceWorker.controller !== null)).toBe(true);
    await this.page.evaluate(() => fetch("v1/health").then(Boolean, Boolean));
    await this.page.route(url, handler);
  }

  /** All that the site has in the browser's storage. */
  async storage(): Promise<string> {
    return JSON.stringify(await this.page.context().storageState({ indexedDB: true }));
  }

  /** The outboxes and texts that the browser holds, each by its table and key, whatever is in them. */
  records(): Promise<string[]> {
    return this.page.evaluate(async () => {
      const result = <Value>(request: IDBRequest<Value>) =>
        new Promise<Value>((resolve) => (request.onsuccess = () => resolve(request.result)));
      const found = Object.keys(localStorage).filter((key) => /outbox|copy/.test(key));
      const database = await result(indexedDB.open("retract"));
      for (const name of database.objectStoreNames) {
        const table = database.transaction(name).objectStore(name);
        const [keys, values] = await Promise.all([result(table.getAllKeys()), result(table.getAll())]);
        // A spent head is only a number, which outranks what a crash may bring back.
        const live = keys.filter((_, index) => !(values[index] as { spent?: boolean }).spent);
        found.push(...live.map((key) => `${name} ${key as string}`));
      }
      database.close();
      return found;
    });
  }

  /** The file that a button gives. */
  async download(button: string): Promise<string> {
    const [download] = await Promise.all([this.page.waitForEvent("download"), this.button(button).click()]);
    return readFile(await download.path(), "utf8");
  }

  async throttle(kbitPerS: number): Promise<void> {
    const tools = await this.page.context().newCDPSession(this.page);
    const speed = { downloadThroughput: kbitPerS * 125, uploadThroughput: kbitPerS * 125 };
    await tools.send("Network.enable");
    await tools.send("Network.emulateNetworkConditions", { offline: false, latency: 20, ...speed });
  }

  async upload(...files: [name: string, content: string | Buffer][]): Promise<void> {
    const [chooser] = await Promise.all([this.page.waitForEvent("filechooser"), this.button("Import").click()]);
    await chooser.setFiles(
      files.map(([name, content]) => ({ name, mimeType: "text/plain", buffer: Buffer.from(content) })),
    );
  }

  /** Holds the page's next call to a route that ends so, other than a preview, until `work` is done. */
  async overtake(route: string, work: () => Promise<unknown>): Promise<void> {
    await this.page.exposeFunction("overtake", work);
    await this.page.evaluate((route) => {
      const page = window as unknown as { overtake: () => Promise<void> };
      const send = fetch.bind(window);
      window.fetch = async (url, request) => {
        const isPreview = (request?.body as string | undefined)?.includes('"dry_run":true');
        if ((url as string).endsWith(route) && !isPreview) await page.overtake().then(() => (window.fetch = send));
        return send(url, request);
      };
    }, route);
  }

  /** Holds the page's writes to a route that ends so. Resolves, once one is held, to what lets them go. */
  async hold(route: string, act: () => Promise<unknown>): Promise<() => void> {
    let [arrive, release] = [() => {}, () => {}];
    const [arrived, released] = [new Promise<void>((go) => (arrive = go)), new Promise<void>((go) => (release = go))];
    await this.overtake(route, () => (arrive(), released));
    await act();
    await arrived;
    return release;
  }

  /** Leaves the site no room in IndexedDB. */
  async fillStorage(): Promise<void> {
    const tools = await this.page.context().newCDPSession(this.page);
    await tools.send("Storage.overrideQuotaForOrigin", { origin: new URL(this.page.url()).origin, quotaSize: 1 });
  }

  async signIn(token: string): Promise<void> {
    await this.page.getByLabel("Token or sign-in link").fill(token);
    await this.press("Enter");
  }

  async askToSignOut(): Promise<void> {
    await this.button(/^Account/).click();
    await this.button("Sign out here").click();
  }

  /** Also if the browser may have the last copy of a text. */
  async signOut(): Promise<void> {
    await this.askToSignOut();
    await this.shows(/Sign in to Retract|Delete and sign out/);
    if (await this.button("Delete and sign out").count()) await this.button("Delete and sign out").click();
  }
}

/** A cluster and a browser. A script error or a breach of the page's content policy fails the test. */
export class World {
  cluster!: Cluster;
  private browser!: Browser;
  private onDisk?: { context: BrowserContext; pid: number };
  private line?: Line;
  private errors: string[] = [];

  static forEachTest({ machines = 3, grace = "1h" } = {}): World {
    const world = new World();
    // Tests share nothing through the browser, since each has contexts of its own.
    beforeAll(async () => void (world.browser = await chromium.launch(await launchOptions())));
    beforeEach(() => world.start(machines, grace));
    afterEach(() => world.stop());
    afterAll(() => world.browser.close());
    return world;
  }

  private async start(machines: number, grace: string): Promise<void> {
    this.errors = [];
    this.cluster = await Cluster.start(machines, grace);
  }

  private async stop(): Promise<void> {
    await Promise.all([...this.browser.contexts(), this.onDisk?.context].map(async (context) => context?.close()));
    this.line?.close();
    await this.cluster.stop();
    expect(this.errors).toEqual([]);
  }

  /** A browser of its own, signed in by a link to one peer. `network` puts a `Network` in front of its sockets. */
  async open(author: string, peer: number, route: Record<string, string> = {}, network = false): Promise<Tab> {
    return this.visit(await this.browser.newContext(WINDOW), author, peer, route, network);
  }

  /** A browser of its own, in which nobody is signed in. */
  async arrive(peer: number, route: Record<string, string> = {}): Promise<Tab> {
    const tab = await this.newTab(await this.browser.newContext(WINDOW));
    await tab.page.goto(`${this.cluster.peers[peer]!.url}/#${new URLSearchParams(route).toString()}`);
    return tab;
  }

  /** As `open`, at the far end of a line whose speed the test can change. */
  async openAfar(author: string, speed: Partial<Line>, route: Record<string, string> = {}): Promise<[Tab, Line]> {
    const line = (this.line = Object.assign(await Line.to(this.cluster), speed));
    const context = await this.browser.newContext({ ...WINDOW, proxy: { server: line.url } });
    return [await this.visit(context, author, 0, route, false), line];
  }

  /** As `open`, with its sockets refused if `down`, in a browser whose profile is on disk and outlives `crash`. */
  async openOnDisk(author: string, doc: string, down = false): Promise<Tab> {
    const options = { ...(await launchOptions()), ...WINDOW };
    const context = await chromium.launchPersistentContext(join(this.cluster.dir, "profile"), options);
    const { processInfo } = await (await context.browser()!.newBrowserCDPSession()).send("SystemInfo.getProcessInfo");
    this.onDisk = { context, pid: processInfo.find(({ type }) => type === "browser")!.id };
    return this.visit(context, author, 0, { doc }, true, down);
  }

  /** Kills every process of that browser. Playwright starts it as the leader of a process group of its own. */
  async crash(): Promise<void> {
    const closed = this.onDisk!.context.waitForEvent("close");
    process.kill(-this.onDisk!.pid, "SIGKILL");
    await closed;
  }

  private async newTab(context: BrowserContext): Promise<Tab> {
    context.on("weberror", (error) => this.errors.push(error.error().stack ?? ""));
    context.on("console", (message) => {
      if (/Content Security Policy|CodeMirror|update listener/.test(message.text())) this.errors.push(message.text());
    });
    return new Tab(await provoke(await context.newPage()));
  }

  private async visit(
    context: BrowserContext,
    author: string,
    peer: number,
    route: Record<string, string>,
    network: boolean,
    down = false,
  ): Promise<Tab> {
    const tab = await this.newTab(context);
    if (network) await tab.network.install(down);
    const fragment = new URLSearchParams({ token: this.cluster.token(author), ...route });
    const { front, url } = this.cluster.peers[peer]!;
    await tab.page.goto(`${front ?? url}/#${fragment.toString()}`);
    if (route.doc && !down) await tab.saved();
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
