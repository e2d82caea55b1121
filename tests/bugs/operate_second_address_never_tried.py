"""A name in --join or --advertise never connects if its first address is silent. Needs `cc`."""

# needs: cc

import socket

from _cluster import ADA, health, ready, server, servers, start
from _faults import preload
from _peers import NET, end, new, until

P = servers()
D, _ = new(P[0], ADA, "Pay in 30 days.")
# A port whose queue is full drops new connections in silence, as a dead machine or a firewall does.
silent = socket.create_server((NET + "50", 17300), backlog=0)
filler = socket.create_connection((NET + "50", 17300))


def resolving_to(first, second):
    return preload(
        "#include <dlfcn.h>\n#include <netdb.h>\n#include <string.h>\n"
        "int getaddrinfo(const char *n, const char *s, const struct addrinfo *h, struct addrinfo **r) {"
        ' int (*real)(const char *, const char *, const struct addrinfo *, struct addrinfo **) = dlsym(RTLD_NEXT, "getaddrinfo");'
        f' if (strcmp(n, "cluster.invalid")) return real(n, s, h, r); real("{first}", s, h, r); return real("{second}", s, h, &(*r)->ai_next); }}'
    )


good, bad, name = server(4), server(5), [{"listen": "cluster.invalid:17300"}]
start([good], name, env=resolving_to(NET + "1", NET + "50"))
ready(good)
start([bad], name, env=resolving_to(NET + "50", NET + "1"))
joined = until(lambda: health(bad).get("ready"), 25)
print("working address first:", health(good), "\nsilent address first: ", health(bad))
end("" if joined else "it has not joined in 25 s")
