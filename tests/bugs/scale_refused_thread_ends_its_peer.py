"""A peer ends when the system refuses it another thread, as under `TasksMax`, and a request has work for one."""

# needs: cc

from pathlib import Path

from _cluster import ADA, ready, server, start, terminate
from _faults import preload
from _peers import TMP, call, end, token
from _scale import prose

FLAG = f"{TMP}/no-threads"
SOURCE = """#include <dlfcn.h>
#include <errno.h>
int pthread_create(void *thread, void *attributes, void *body, void *argument) {
    int (*create)(void *, void *, void *, void *) = dlsym(RTLD_NEXT, "pthread_create");
    return access(FLAG, F_OK) == 0 ? EAGAIN : create(thread, attributes, body, argument);
}
"""

P = server(1)
start([P], [], env=preload(f'#define FLAG "{FLAG}"\n{SOURCE}'))
ready(P)
Path(FLAG).touch()
status, made = call(P, ADA, "/docs", {"title": "Long", "text": prose(950_000)})
answers = [status, *(call(P, who, f"/docs/{made.get('id')}/outline")[0] for who in (ADA, token("bot", "agent")))]
terminate(P)
ended = P.process.returncode
end((not all(200 <= it < 300 for it in answers) or ended != 0) and f"it answered {answers}, and ended with {ended}")
