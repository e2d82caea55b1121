// Seeded passages of contracts, and the clipboards that Word, Google Docs, LibreOffice and web pages make of them.

import { pick, type Random } from "./seeded";

export interface Run {
  text: string;
  styles: ("strong" | "em" | "s" | "a")[];
  /** A margin comment on it, or hidden words behind it. */
  secret?: string;
}

interface Cell {
  runs: Run[];
  across: number;
  down: number;
}

/** A place that a merged cell covers is `undefined`. */
export type Part =
  | { kind: "paragraph" | "heading"; runs: Run[] }
  | { kind: "list"; start: number; items: Run[][] }
  | { kind: "table"; rows: (Cell | undefined)[][] };

export const ADDRESS = "https://example.com/terms";
const WORDS = [
  "Buyer",
  "pays",
  "900",
  "4.1",
  "30 days",
  "a year",
  "(net)",
  "2*3*4",
  "a*b*c",
  "______",
  "[Name]",
  "R&D",
  "<5%",
  "é",
];

export function passage(random: Random): Part[] {
  const some = <Item>(most: number, make: () => Item) => Array.from({ length: 1 + random(most) }, make);
  const run = (): Run => ({
    text: some(3, () => pick(random, WORDS)).join(" "),
    styles: (["strong", "em", "s", "a"] as const).filter(() => !random(5)),
    secret: random(6) ? undefined : `Secret ${random(100)} limit`,
  });
  const runs = () => some(4, run);
  const table = (): Part => {
    const [height, width] = [2 + random(3), 2 + random(3)];
    const rows = Array.from({ length: height }, (_, row) =>
      Array.from({ length: width }, (): Cell | undefined => ({
        runs: row && !random(4) ? [] : [run()],
        across: 1,
        down: 1,
      })),
    );
    const [top, left] = [1 + random(height - 1), random(width)];
    const merged = Object.assign(rows[top]![left]!, {
      down: 1 + random(height - top),
      across: 1 + random(width - left),
    });
    for (let row = top; row < top + merged.down; row++) rows[row]!.fill(undefined, left, left + merged.across);
    rows[top]![left] = merged;
    return { kind: "table", rows };
  };
  const kinds: (() => Part)[] = [
    () => ({ kind: "paragraph", runs: runs() }),
    () => ({ kind: "heading", runs: [{ ...run(), styles: [] }] }),
    () => ({ kind: "list", start: 1 + random(9), items: some(3, runs) }),
    table,
  ];
  return [kinds[0]!, ...some(4, () => pick(random, kinds)), kinds[0]!].map((make) => make());
}

const escaped = (text: string) => text.replaceAll("&", "&amp;").replaceAll("<", "&lt;");
const TAGS = { strong: "b", em: "i", s: "s", a: `a href="${ADDRESS}"` };
const tagged = ({ text, styles }: Run) =>
  styles.reduce((inner, style) => `<${TAGS[style]}>${inner}</${TAGS[style][0]}>`, escaped(text));

interface Dialect {
  run(run: Run, notes: string[]): string;
  paragraph(inner: string): string;
  list(items: string[], start: number): string;
  /** What the plain text has before an item. */
  number(n: number): string;
  page(body: string, notes: string[]): string;
}

const orderedList = (items: string[], start: number) =>
  `<ol start="${start}">${items.map((item) => `<li><p>${item}</p></li>\n`).join("")}</ol>`;

export const DIALECTS = {
  Word: {
    run(run, notes) {
      const text = `<span lang=EN-GB style='mso-ansi-language:\r\nEN-GB'>${tagged(run).replace(/(?<=\d) /, "\r\n")}</span>`;
      if (!run.secret) return text;
      if (run.text.length % 3 === 0) return `${text}<span style='display:none;mso-hide:all'>${run.secret}</span>`;
      if (run.text.length % 3 === 1) return `${text}<span class=Guidance>${run.secret}</span>`;
      const n = notes.push(run.secret);
      return `<a style='mso-comment-reference:LR_${n}'>${text}</a><span class=MsoCommentReference><![if !supportAnnotations]><a class=msocomanchor href="#_msocom_${n}" name="_msoanchor_${n}">[LR${n}]</a><![endif]><span style='mso-special-character:comment'>&nbsp;</span></span>`;
    },
    paragraph: (inner) => `<p class=MsoNormal>${inner || "<o:p>&nbsp;</o:p>"}<o:p></o:p></p>\r\n`,
    list: (items, start) =>
      items
        .map(
          (item, index) =>
            `<p class=MsoListParagraph style='text-indent:-18.0pt;mso-list:l0 level1 lfo1'><![if !supportLists]><span style='mso-list:Ignore'>${start + index}.<span style='font:7.0pt "Times New Roman"'>&nbsp;&nbsp;&nbsp; </span></span><![endif]>${item}</p>`,
        )
        .join("\r\n"),
    number: (n) => `${n}.\t`,
    page: (body, notes) =>
      `<html><head><!--[if gte mso 9]><xml><w:WordDocument><w:View>Normal</w:View></w:WordDocument></xml><![endif]--><style><!-- p.MsoNormal {margin:0cm} span.Guidance {mso-style-name:Guidance; display:none} --></style></head><body><!--StartFragment-->${body}<!--EndFragment--><div style='mso-element:comment-list'><hr class=msocomoff>${notes.map((note, index) => `<div style='mso-element:comment'><p class=MsoCommentText><a href="#_msoanchor_${index + 1}" class=msocomoff>[LR${index + 1}]</a>${note}</p></div>`).join("")}</div></body></html>`,
  },
  "Google Docs": {
    run({ text, styles }) {
      const on = (style: Run["styles"][0], yes: string, no: string) => (styles.includes(style) ? yes : no);
      const span = `<span style="font-size:11pt;font-weight:${on("strong", "700", "400")};font-style:${on("em", "italic", "normal")};text-decoration:${on("s", "line-through", "none")};vertical-align:baseline;white-space:pre;white-space:pre-wrap;">${escaped(text)}</span>`;
      return on("a", `<a href="${ADDRESS}" style="text-decoration:none;">${span}</a>`, span);
    },
    paragraph: (inner) => (inner ? `<p dir="ltr" style="line-height:1.38;margin-top:0pt;">${inner}</p>` : "<br />"),
    list: orderedList,
    number: () => "",
    page: (body) => `<meta charset="utf-8"><b style="font-weight:normal;" id="docs-internal-guid-1">${body}</b>`,
  },
  LibreOffice: {
    run: (run) =>
      `<font face="Arial, serif">${tagged(run).replace(/(?<=\d) /, "\n\t")}</font>` +
      (run.secret ? `<a class="comment-indicator"></a><comment>${run.secret}</comment><!-- ${run.secret} -->` : ""),
    paragraph: (inner) => `<p class="western" style="margin-bottom: 0cm">\n${inner || "<br/>\n"}</p>\n`,
    list: orderedList,
    number: (n) => `    ${n}. `,
    page: (body) =>
      `<!DOCTYPE html><html><head><title></title><style type="text/css">@page { size: 21cm 29.7cm } p { line-height: 115% }</style></head><body lang="en-GB" dir="ltr">${body}</body></html>`,
  },
  /** A page to copy from, so that the browser makes the clipboard. */
  web: {
    run(run) {
      const hiding = ["hidden", 'class="sr-only"', 'style="opacity:0"', 'style="visibility:hidden"'][
        run.text.length % 4
      ]!;
      return tagged(run) + (run.secret ? `<span ${hiding}>${run.secret}</span>` : "");
    },
    paragraph: (inner) => `<p>${inner}</p>`,
    list: orderedList,
    number: () => "",
    page: (body) =>
      `<style>.sr-only {position:absolute; width:1px; height:1px; overflow:hidden; clip:rect(0,0,0,0)} th {font-weight:400}</style>${body}`,
  },
} satisfies Record<string, Dialect>;

export const wordsIn = (runs: Run[]) => runs.map(({ text }) => text).join(" ");

export function clipboardOf(parts: Part[], dialect: Dialect): { html: string; plain: string } {
  const notes: string[] = [];
  const inline = (runs: Run[]) => runs.map((run) => dialect.run(run, notes)).join(" ");
  const cell = (cell?: Cell) =>
    cell ? `<td colspan=${cell.across} rowspan=${cell.down}>${dialect.paragraph(inline(cell.runs))}</td>` : "";
  const html = parts.map((part) => {
    if (part.kind === "list") return dialect.list(part.items.map(inline), part.start);
    if (part.kind === "table")
      return `<table>${part.rows.map((row) => `<tr>${row.map(cell).join("")}</tr>`).join("")}</table>`;
    return part.kind === "heading" ? `<h2>${inline(part.runs)}</h2>` : dialect.paragraph(inline(part.runs));
  });
  const plain = parts.flatMap((part) => {
    if (part.kind === "list")
      return part.items.map((item, index) => dialect.number(part.start + index) + wordsIn(item));
    if (part.kind === "table") return part.rows.map((row) => row.map((it) => wordsIn(it?.runs ?? [])).join("\t"));
    return wordsIn(part.runs);
  });
  return { html: dialect.page(html.join(""), notes), plain: plain.join("\r\n") };
}
