// A small contract as a Word file, and the other side's edits to one.

import { execFileSync } from "node:child_process";
import { readFile } from "node:fs/promises";
import type { Tab, World } from "./browser";

const MAIN = "http://schemas.openxmlformats.org/wordprocessingml/2006/main";
const RELATED = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
const PACKAGE = "http://schemas.openxmlformats.org/package/2006";

const run = (text: string, format = "") => `<w:r><w:rPr>${format}</w:rPr><w:t xml:space="preserve">${text}</w:t></w:r>`;
const plain = (text: string) => `<w:p>${text && run(text)}</w:p>`;
const clause = (level: number, runs: string) =>
  `<w:p><w:pPr><w:numPr><w:ilvl w:val="${level}"/><w:numId w:val="1"/></w:numPr></w:pPr>${runs}</w:p>`;
const row = (...cells: string[][]) =>
  `<w:tr>${cells.map((lines) => `<w:tc>${lines.map(plain).join("")}</w:tc>`).join("")}</w:tr>`;
const level = (depth: number, text: string) =>
  `<w:lvl w:ilvl="${depth}"><w:start w:val="1"/><w:numFmt w:val="decimal"/><w:lvlText w:val="${text}"/><w:pPr><w:ind w:left="${720 * (depth + 1)}" w:hanging="720"/></w:pPr></w:lvl>`;
const part = (root: string, content: string) => `<w:${root} xmlns:w="${MAIN}">${content}</w:${root}>`;
const relations = (...all: [string, string][]) =>
  `<Relationships xmlns="${PACKAGE}/relationships">${all.map(([type, to]) => `<Relationship Id="${type}" Type="${RELATED}/${type}" Target="${to}"/>`).join("")}</Relationships>`;
const typed = (name: string, type = name) =>
  `<Override PartName="/word/${name}.xml" ContentType="application/vnd.openxmlformats-officedocument.wordprocessingml.${type}+xml"/>`;

const BODY = [
  clause(0, run("Hire.", "<w:b/>") + run(" The Owner hires out a **large** crane.")),
  clause(
    0,
    `<w:bookmarkStart w:id="0" w:name="_Ref1"/>${run("Fees.", "<w:b/>")}<w:bookmarkEnd w:id="0"/>${run(" The Hirer pays within 30 days.")}`,
  ),
  clause(1, run("Late sums bear interest.") + `<w:r><w:footnoteReference w:id="1"/></w:r>`),
  clause(
    0,
    run("Term. Clause ") +
      `<w:fldSimple w:instr=" REF _Ref1 \\r \\h ">${run("2")}</w:fldSimple>` +
      run(" outlasts the hire."),
  ),
  clause(
    0,
    run("Law. The law of ") +
      `<w:sdt><w:sdtPr><w:lock w:val="sdtContentLocked"/></w:sdtPr><w:sdtContent>${run("England")}</w:sdtContent></w:sdt>` +
      run(" governs."),
  ),
  `<w:tbl><w:tblPr/><w:tblGrid>${"<w:gridCol/>".repeat(3)}</w:tblGrid>`,
  row(["Item"], ["Rate"], ["Note"]),
  row(
    ["A crane with its driver, its fuel and all the tackle for the whole of the works", "Slings are extra"],
    ["900"],
    [""],
  ),
  "</w:tbl>",
  plain("Signed by both."),
].join("");

function python(script: string, input: string | Buffer): Buffer {
  return execFileSync("python3", ["-c", `import io, json, sys, zipfile\n${script}`], { input });
}

export function zipped(parts: Record<string, string>): Buffer {
  const script =
    "out = io.BytesIO()\nwith zipfile.ZipFile(out, 'w') as z: [z.writestr(*it) for it in json.load(sys.stdin).items()]";
  return python(`${script}\nsys.stdout.buffer.write(out.getvalue())`, JSON.stringify(parts));
}

export function partsOf(file: Buffer): Record<string, string> {
  const script =
    "z = zipfile.ZipFile(io.BytesIO(sys.stdin.buffer.read()))\nprint(json.dumps({it: z.read(it).decode() for it in z.namelist()}))";
  return JSON.parse(python(script, file).toString()) as Record<string, string>;
}

export const HIRE = zipped({
  "[Content_Types].xml": `<Types xmlns="${PACKAGE}/content-types"><Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/>${typed("document", "document.main")}${typed("numbering")}${typed("footnotes")}</Types>`,
  "_rels/.rels": relations(["officeDocument", "word/document.xml"]),
  "word/_rels/document.xml.rels": relations(["numbering", "numbering.xml"], ["footnotes", "footnotes.xml"]),
  "word/document.xml": part("document", `<w:body>${BODY}<w:sectPr/></w:body>`),
  "word/numbering.xml": part(
    "numbering",
    `<w:abstractNum w:abstractNumId="0">${level(0, "%1.")}${level(1, "%1.%2")}</w:abstractNum><w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num>`,
  ),
  "word/footnotes.xml": part(
    "footnotes",
    `<w:footnote w:id="1"><w:p><w:r><w:footnoteRef/></w:r>${run(" At the base rate.")}</w:p></w:footnote>`,
  ),
});

export async function drop({ page }: Tab, name: string, file: Buffer): Promise<void> {
  const dataTransfer = await page.evaluateHandle(
    ([name, bytes]) => {
      const transfer = new DataTransfer();
      transfer.items.add(new File([new Uint8Array(bytes)], name));
      return transfer;
    },
    [name, [...file]] as const,
  );
  await page.locator("main").dispatchEvent("drop", { dataTransfer });
}

export async function nameSender({ page }: Tab, from = ""): Promise<void> {
  await page.getByRole("textbox", { name: /^Sender of/ }).fill(from);
  await page.getByRole("dialog").getByRole("button", { name: "Import" }).click();
}

/** Ana, on a slow line, imports a file, and Ben opens it on another peer. `network` lets the test cut her off. */
export async function openWord(world: World, { file = HIRE, network = false, from = "" } = {}) {
  const ana = network ? await world.open("Ana", 0, {}, true) : (await world.openAfar("Ana", { roundTripMs: 100 }))[0];
  ana.network.delayMs = 50;
  await ana.shows("No documents yet");
  await drop(ana, "Hire.docx", file);
  await nameSender(ana, from);
  await ana.page.locator(".word-line, .word-row").first().waitFor();
  const doc = /doc=(\w+)/.exec(ana.page.url())![1]!;
  return { doc, ana, ben: await world.open("Ben", 1, { doc }, network), text: await ana.text() };
}

/** The parts of the file that the open Send dialog gives. */
export async function downloaded(tab: Tab): Promise<Record<string, string>> {
  await tab.page.locator("dialog .warnings").waitFor({ state: "attached" });
  const [download] = await Promise.all([tab.page.waitForEvent("download"), tab.button("Download").click()]);
  return partsOf(await readFile(await download.path()));
}

export function withBody(file: Buffer, change: (xml: string) => string): Buffer {
  const parts = partsOf(file);
  return zipped({ ...parts, "word/document.xml": change(parts["word/document.xml"]!) });
}

export async function sentTo(tab: Tab, party: string): Promise<Buffer> {
  await tab.button("Send").click();
  await tab.page.getByRole("textbox", { name: /^To/ }).fill(party);
  return zipped(await downloaded(tab));
}
