# Proxies

Five scripts showed the editor or the commands failing behind nginx, and a report listed five more faults. All had one cause: the code took whatever
answered at a URL for a peer at the root of its host.

| Fault | Options | Chosen |
| --- | --- | --- |
| Blank under a path | Have the peer rewrite its page from `url`; relative names | Relative names. A peer may be reached under several URLs. |
| A reload shows the proxy's 502, and never its sign-in | Use the browser's copy on any error; tell the two apart | A redirect, a form, 401, 403 and 511 are shown, and only for the page itself. All else gets the copy. The peer marks its files with a header, since a sign-in page with status 200 would otherwise have replaced the copy. |
| Blocked WebSockets are called "No peer" | Fall back on polling; name the cause | Name it. A browser hides why a socket failed, so a health call asks. It takes two in a row, since one may meet a peer that has just come back. |
| `%2F` is decoded in a heading | Move the name to the query; let the route take the rest of the path | The route, which changes no client. nginx also merges `//` and resolves `..`. A heading with `https://` is still found, and one with `/../` would not be. |
| A page that is no peer's ends the call | Retry until patience ends; fail if all URLs answer so | The second, so that a mistyped URL still fails at once. Such an attempt counts as a doubt for `alone`, since a filter may have replaced a real answer. |
| `HTTPS_PROXY` | Each library's default; `https` only | `https` only, and never for loopback. The defaults also heed `HTTP_PROXY`, which would show the token of `retract up` to the proxy. Node 20 has no proxy support, so the TypeScript client loads `undici`, only when the variable is set. |
| One address family | | Every address of the name that the machine has, on one port |

Left: two clusters under one host name share the browser's storage, and links between peers use no proxy. The docs say so.
