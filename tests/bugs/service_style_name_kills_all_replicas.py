"""A Word file of 4 KB has a style with a very long name. An outline or a search copies that for every paragraph, and ends the peer."""

from _peers import call, ok, verdict
from _word import ADA, P, p, word_file

style = f'<w:style w:type="paragraph" w:styleId="S"><w:name w:val="{"x" * 1_000_000}"/></w:style>'
file = word_file(p("Pay.", props='<w:pStyle w:val="S"/>') * 5000, styles=style)
doc = "/docs/" + ok(P, ADA, "/docs", {"title": "Lease", "docx": file})["id"]
outline, found, lines = (call(P, ADA, doc + path) for path in ("/outline", "/search?q=Pay", "/paragraphs"))
print(outline[0], found[0], lines[0])
styles = [line["style"] for line in lines[1].get("paragraphs", [])]
verdict(outline[0] != 200 or found[1].get("total") != 5000 or styles != ["x" * 255] * 5000)
