// The styles of pasted HTML. It is never attached to the page, so no browser works them out.

/** Rules that would take longer to match than this many visits of an element are left out. */
const MOST_VISITS = 20_000_000;

export class Styles {
  private readonly ruled = new Map<Element, CSSStyleDeclaration[]>();
  private readonly leading = new Map<Element, CSSStyleDeclaration[]>();

  /** Word and LibreOffice keep named styles in a sheet. A rule for a class outranks one for a tag, and else the later. */
  constructor(page: Document) {
    const sheet = new CSSStyleSheet();
    const text = [...page.querySelectorAll("style")].map(({ textContent }) => textContent).join("\n");
    sheet.replaceSync(text.replace(/<!--|-->/g, ""));
    const rank = ({ selectorText }: CSSStyleRule) => Number(/[.#[]/.test(selectorText));
    const rules = [...sheet.cssRules].filter((rule) => rule instanceof CSSStyleRule);
    const most = MOST_VISITS / page.querySelectorAll("*").length;
    const note = (map: typeof this.ruled, selector: string, style: CSSStyleDeclaration) => {
      for (const element of page.querySelectorAll(selector)) map.set(element, [style, ...(map.get(element) ?? [])]);
    };
    for (const { selectorText, style } of rules.sort((a, b) => rank(a) - rank(b)).slice(-most - 1)) {
      note(this.ruled, selectorText, style);
      for (const [, host] of selectorText.matchAll(/(?:^|,)([^,]+)::(?:before|marker)(?=,|$)/g))
        note(this.leading, `:is(${host})`, style);
    }
  }

  /** What is declared for the words that a sheet draws before an element. */
  ofLead(element: Element, property: string): string {
    return (
      this.leading
        .get(element)
        ?.map((style) => style.getPropertyValue(property))
        .find(Boolean) ?? ""
    );
  }

  /** What is declared for the element itself, or nothing. */
  of(element: Element, property: string): string {
    const own = element instanceof HTMLElement ? element.style.getPropertyValue(property) : "";
    const ruled = () => this.ruled.get(element)?.find((style) => style.getPropertyValue(property));
    return own || (ruled()?.getPropertyValue(property) ?? "");
  }

  /** Whether a reader of the source saw nothing of it, or saw it only in the margin. */
  hides(element: Element): boolean {
    const of = (property: string) => this.of(element, property);
    const isTiny = (property: string) => parseFloat(of(property)) <= 1 && /px|^0/.test(of(property));
    const isFarOff = (property: string) => parseFloat(of(property)) <= -999;
    return (
      element.matches(UNSEEN) ||
      OFFICE_UNSEEN.test(element.getAttribute("style") ?? "") ||
      of("display") === "none" ||
      /hidden|collapse/.test(of("visibility")) ||
      of("opacity") === "0" ||
      (/^0[a-z%]*$/.test(of("font-size")) && !element.firstElementChild) ||
      (/hidden|clip/.test(of("overflow-y")) && ["width", "height", "max-height"].some(isTiny)) ||
      /^rect\(([01]px,? ?){4}\)$/.test(of("clip")) ||
      ["left", "top", "text-indent"].some(isFarOff)
    );
  }
}

const UNSEEN = [
  "script, style, template, title, noscript, iframe, object, svg, select, xml, rp, annotation, [hidden]",
  "dialog:not([open]), details:not([open]) > :not(summary)",
  // Word's comments and deleted words, with their marks.
  "a.msocomanchor, .msocomoff, .msocomtxt, .MsoCommentText, .msoDel",
  // LibreOffice's comments.
  "comment, .comment-indicator",
  // Google Docs' comments and their marks.
  "a[href^='#cmnt_ref'], div:has(> p > a[href^='#cmnt_ref']), a[href^='#cmnt']",
].join();

/** Browsers drop the properties that Office adds, so they are read from the attribute. */
const OFFICE_UNSEEN = /mso-hide:\s*all|mso-element:\s*(?:comment|field-begin)|mso-special-character:\s*comment/i;
