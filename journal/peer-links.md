# Credentials, links and passing requests on

Apart from the two failures at the end, this is reasoning. The alternatives were not built.

## One secret, signed tokens

A laptop must check tokens and must not be able to make them, which rules out a MAC. Tokens are signed with Ed25519 and a
laptop holds only the public key. A peer checks a signature once and remembers the token's hash.

The certificate authority is derived from the same secret, so a server makes its own certificate at each start and there
is nothing to issue. All servers share one name in their certificates, since each could forge any other. A laptop's names
its token and is good only for dialling. That way rustls's own verifiers do all the checking, and revoking a laptop is
revoking a token. Certificates never expire, so that a wrong clock cannot split a cluster.

A folder is not tied to its key. That would stop an operator from starting a test folder in the real cluster, but would
also stop them from replacing a leaked key by restarting with a new one.

## Two dials that cross

Neighbours dial each other at the same moment, and both must keep the same connection. Each link has a rank that both ends
can compute, and of two that come up within 2 s the higher stays. A later link always wins, since the other end has then
given the first up.

## Passing requests on

| Way | Against it |
| --- | --- |
| Redirect the client | Clients drop the token on a redirect, and may not reach that peer. |
| The other peer's HTTP port | It may be plain HTTP, or have a certificate that peers do not trust. |
| Our own messages on the replication link | A large reply would hold up saves, and a WebSocket needs flow control. |
| **HTTP/2 inside the peers' TLS** | A second connection for each pair that uses it |

HTTP/2 also answers the hard question, which is whether a replica is dead or is rightly waiting 5 s for a save. Its pings
go out only while a request is open, and give a silent peer up after 1.4 s at most.

## What went wrong

**A revoked laptop still got text.** Its replication links were closed, but the forwarding connection checked only the
certificate. A test that read from the laptop with another valid token found it. Both kinds of connection now pass the
same check (3b991b7).

**A refused revert took effect.** I had thought that a write which is safe to repeat is safe to fail over. On real
machines a revert went to a replica that was cut off, then to a second, which refused it with `missing_changes`. At the
heal TCP delivered the first copy, and it was applied 0.1 s after the refusal. The checker caught it. Repeating is safe,
but reporting the second answer is safe only if it is a success. After an unanswered attempt, any other answer now becomes
"outcome unknown" (0a9cbcb). Reading that code again showed that a 503 from a stalled disk had been taken to mean that
nothing happened, which could have doubled an edit.
