"""One random change to the XML of a sent file gives neither a run nor an entry of `not_applied`."""

import random
import re
from collections import Counter

from _contracts import contracts
from _peers import verdict
from _word import BODY, Doc, control, packed, parts

WORDS = r"<w:t(?: [^>]*)?>[^<]*[A-Za-z]{3}"
RUN = rf"<w:r(?: [^>]*)?>(?:<w:rPr>((?:<[^>]*/>)*)</w:rPr>)?({WORDS}[^<]*</w:t></w:r>)"
WITHIN = r"(?:(?!</?w:{0}[ >]).)*?"
PARAGRAPH, ROW = (
    f"<w:{it}(?: [^>]*[^/])?>{WITHIN.format(it)}{WORDS}{WITHIN.format(it)}</w:{it}>" for it in ("p", "tr")
)
START = rf"<w:p(?: [^>]*[^/])?>(?:<w:pPr>({WITHIN.format('pPr')})</w:pPr>)?(?={RUN})"
OF_RUNS = ['color w:val="C01234"', 'sz w:val="71"', 'rFonts w:ascii="Zapfino"', 'highlight w:val="darkCyan"', "dstrike"]
OF_RUNS += [
    "vanish",
    "emboss",
    'lang w:val="cy-GB"',
    'vertAlign w:val="subscript"',
    'position w:val="-41"',
    'w w:val="7"',
    'spacing w:val="-77"',
]
OF_PARAGRAPHS = [
    'ind w:left="3131"',
    'ind w:right="3131"',
    'jc w:val="distribute"',
    'spacing w:line="13"',
    'shd w:fill="101010"',
]


def first_in(name: str, inside: str) -> tuple[str, str]:
    """Puts properties first among those of a cell, a row or a table."""
    return f"<w:{name}(?:/>|>({WITHIN.format(name)})</w:{name}>)", rf"<w:{name}>{inside}\1</w:{name}>"


CHANGES = [
    (START, r'<w:p><w:pPr>\1<w:tabs><w:tab w:val="left" w:pos="31311"/></w:tabs></w:pPr>'),
    first_in("tcPr", '<w:tcW w:w="31" w:type="dxa"/>'),
    first_in("tcPr", '<w:tcBorders><w:top w:val="triple" w:sz="48"/></w:tcBorders>'),
    first_in("tcPr", '<w:tcMar><w:left w:w="3131" w:type="dxa"/></w:tcMar>'),
    first_in("tblPr", '<w:tblW w:w="31311" w:type="dxa"/>'),
    first_in("tblPr", '<w:tblInd w:w="31311" w:type="dxa"/>'),
    ("<w:tblPr/>", '<w:tblPr><w:tblBorders><w:insideH w:val="single"/></w:tblBorders></w:tblPr>'),
    ("<w:tr>(?=<w:tc>)", '<w:tr><w:trPr><w:trHeight w:val="3131"/></w:trPr>'),
    ("<w:hyperlink (?![^>]*tooltip)", '<w:hyperlink w:tooltip="Other" '),
    (WORDS, r"\g<0>x"),
    (RUN, ""),
    (PARAGRAPH, ""),
    (PARAGRAPH, r"\g<0>\g<0>"),
    (rf"({PARAGRAPH})(?!\1)({PARAGRAPH})", r"\2\1"),
    (ROW, ""),
    (ROW, r"\g<0>\g<0>"),
    (rf"({ROW})(?!\1)({ROW})", r"\2\1"),
    *((RUN, rf"<w:r><w:rPr>\1<w:{it}/></w:rPr>\2") for it in OF_RUNS),
    *((START, rf"<w:p><w:pPr>\1<w:{it}/></w:pPr>") for it in OF_PARAGRAPHS),
    *(("</w:tcPr>", f"<w:{it}/></w:tcPr>") for it in ('hMerge w:val="restart"', 'shd w:fill="101010"')),
    ("<w:tcPr>", '<w:tcPr><w:gridSpan w:val="17"/>'),
    ("<w:vMerge/>", ""),
    ('w:char="F03C"', 'w:char="F03E"'),
    ("MERGEFIELD ", "MERGEFIELD Other"),
    (" REF _Ref", " DOCVARIABLE _Ref"),
    (r'( REF _Ref(?:(?!"end").)*?<w:t(?: [^>]*)?>)', r"\g<1>77"),
    ("</w:sectPr>", '<w:pgNumType w:start="41"/></w:sectPr>'),
    ('<w:footerReference w:type="default" r:id="footer2"/>', ""),
    ('(?<=r:id=")footer1', "footer2"),
    ("example.com/a", "example.com/b"),
    (r'<w:r><w:footnoteReference w:id="\d+"/></w:r>', ""),
]


def changed(sent: dict[str, str], pattern: str, new: str, rng: random.Random) -> tuple[str, str] | None:
    """The file, and what has changed. Branches for other readers, and margins that no page has, are left alone."""
    printed = re.findall(r'erReference w:type="default" r:id="((?:header|footer)\d)"', sent[BODY])
    names = [BODY, "word/footnotes.xml", "word/_rels/document.xml.rels", *(f"word/{it}.xml" for it in printed)]
    found = [(name, it) for name in names for it in re.finditer(pattern, sent.get(name, ""))]
    found = [
        (name, it)
        for name, it in found
        if sent[name].rfind("<mc:Fallback", 0, it.end()) <= sent[name].rfind("</mc:Fallback", 0, it.end())
    ]
    if not found:
        return None
    name, match = rng.choice(found)
    text = sent[name][: match.start()] + match.expand(new) + sent[name][match.end() :]
    return packed({**sent, name: text}), f"{name} at {match.start()}: {match[0][-200:]} to {new}"


tried, silent = Counter[tuple[str, str]](), 0
for title, docx, rng in contracts(6):
    doc = Doc(docx)
    sent = doc.send(confirm=True)
    unchanged = doc.take(sent, dry_run=True)
    control(not unchanged["hunks"] and not unchanged["not_applied"], f"{title} comes back changed: {unchanged}")
    for change in CHANGES:
        if theirs := changed(parts(sent), *change, rng):
            tried[change] += 1
            answer = doc.take(theirs[0], dry_run=True)
            if not answer["runs"] and not answer["not_applied"]:
                silent += 1
                print(f"{title}: {theirs[1]}")
print(f"{silent} of {tried.total()} changes were silent")
control(len(tried) == len(CHANGES), f"never tried: {set(CHANGES) - set(tried)}")
verdict(silent > 0)
