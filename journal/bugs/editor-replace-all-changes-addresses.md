# Replace all changed an address, and deleted a heading

- **Found by** the tester of the clients: `<https://acme.com>` became a link to another site, and `## Customer` matched with `Data` in the next line.
- **Cause.** Only hidden addresses were spared, and each single line end counted as a wrap.
- **Fix.** Replace all leaves a word within a web or mail address that shows, and says how many it left. Find still shows them, and Replace, a pattern or a search such as `acme.com` changes them. A match passes no line end beside a heading, row or rule, or before a quotation or an item, unless a word such as `clause` cites that number.
- **Cost.** Nothing.
- **Test.** `web/tests/finding.test.ts`.
