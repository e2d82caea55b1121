# Signing in failed in three ways on the IT lead's page

**Found by** an engineer who followed [the page](../../docs/firm.md) with three servers on HTTPS, nginx, `oidc-provider` and Chromium.

| Showed | Cause | Fix | Test in `web/tests` |
| --- | --- | --- | --- |
| A lawyer in 70 groups got 502. | The last redirect carries the groups, and nginx allows a reply 4 KiB of headers. | `deploy/nginx.conf` allows 64. It also sends the client's address now, which the access log lacked. | `proxies.test.ts` |
| Now and then: "cannot use the provider … connection reset". | The provider closed an idle connection as it was used again. | Each call has its own. | `provider.ts` drops every connection that a peer uses twice. |
| A quick press on **Sign in** asked for a token. | Until the peer had said that it has a provider, the token's button had that name. | It gets that name only once there is known to be none. | Each sign-in, which no longer waits for that itself |

The page also named a `peer.toml` that no step had made, and its walls named `eve` where its settings make that `eve@example.com`.
