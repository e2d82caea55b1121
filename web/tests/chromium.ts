// Finds Chromium, and makes sure that it has a font.

import { existsSync, writeFileSync } from "node:fs";
import { delimiter, join } from "node:path";
import { chromium, type LaunchOptions } from "playwright-core";

function findChromium(): string {
  const names = ["chromium", "chromium-browser", "google-chrome"];
  const candidates = (process.env.PATH ?? "").split(delimiter).flatMap((dir) => names.map((name) => join(dir, name)));
  const path = process.env.CHROMIUM ?? candidates.find(existsSync);
  if (!path) throw new Error("The browser tests need Chromium on PATH, or named in CHROMIUM.");
  return path;
}

async function drawsText(options: LaunchOptions): Promise<boolean> {
  const browser = await chromium.launch(options);
  const page = await browser.newPage();
  await page.setContent("<p>Text</p>");
  const drawn = await page.locator("p").innerText();
  await browser.close();
  return drawn !== "";
}

/** The machine's own fonts are used, so that the tests meet many. With none, Chromium lays out no text at all. */
async function findOptions(): Promise<LaunchOptions> {
  const options = { executablePath: findChromium() };
  if (await drawsText(options)) return options;
  const fonts = join(import.meta.dirname, "../node_modules/dejavu-fonts-ttf");
  const file = join(fonts, "fonts.conf");
  writeFileSync(file, `<fontconfig><dir>${fonts}/ttf</dir><cachedir>${fonts}/cache</cachedir></fontconfig>`);
  return { ...options, env: { ...process.env, FONTCONFIG_FILE: file } };
}

let found: Promise<LaunchOptions> | undefined;

export function launchOptions(): Promise<LaunchOptions> {
  return (found ??= findOptions());
}
