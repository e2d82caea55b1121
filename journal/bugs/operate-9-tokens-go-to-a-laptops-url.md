# operate-9: a laptop's owner collects colleagues' tokens

**How it showed.** A laptop started with `--url` naming its owner's web server pinned a document. Every reply listed that URL, and clients
failed over to it with their tokens.

**Cause.** `views::holders` gave out every holder's URL.

**Fix.** `Node::url_for_clients` gives a laptop's URL only on that laptop. Elsewhere the field is empty, which all released clients skip.
Leaving the field out was not done, since the released Python client requires it. `GET /v1/cluster` still shows the URL, for operators:
the editor learns from it only servers that are up.

**Cost.** A client that was pointed at a server no longer falls back on a laptop.

**Tests.** `only_a_laptop_itself_tells_clients_where_it_is`, `operate_tokens_go_to_a_laptops_url.py`.
