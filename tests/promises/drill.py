"""A drill is one scripted fault in a small new cluster. It records what it expects beside what it got, as a `claim`."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable
from typing import Any

from cluster import MACHINES, Cluster, http
from faults import Faults
from wire import Json, now

from clients import NAMES, Client, World, ok

TEXT = "Terms\n\n1. Fees. Pay within 30 days.\n\n2. Law. English law applies.\n\n3. Notices. Send them by post.\n"


def url(*peers: str) -> str:
    return ",".join("http://{}:{}".format(*http(p)) for p in peers)


class Drill:
    def __init__(self, cluster: Cluster, world: World, folder: str, machines: int) -> None:
        for m in MACHINES:
            cluster.stop(m)
        os.mkdir(folder)
        cluster.members, cluster.key, cluster.disks = MACHINES[1 : machines + 1], f"{folder}/key", folder
        cluster.cores = dict.fromkeys(cluster.cores, cluster.cores["m0"])
        cluster.found()
        world.key, world.tokens, world.member[:] = cluster.key, {}, [p in cluster.members for p in NAMES]
        self.c, self.w, self.folder = cluster, world, folder
        self.admin, self.lee = Client(world, "admin", "admin"), Client(world, "lee")
        self.agent, self.f = Client(world, "agent", "agent"), Faults(cluster, world, self.admin, world.seed, [])
        for m in cluster.members:
            cluster.start(m)
        self.safe()

    def claim(self, promises: str, what: str, got: Any, want: Any) -> None:
        name = os.path.basename(self.folder)
        self.w.record(e="claim", doc=name, promises=promises, what=what, got=got, want=want, raced=None, t=now())

    def note(self, what: str) -> None:
        self.w.record(e="note", what=what)

    def soon(self, get: Callable[[], Any], want: Any = True, patience: float = 20) -> Any:
        end = now() + patience
        while (got := get()) != want and now() < end:
            time.sleep(0.1)
        return got

    def comes(self, promises: str, what: str, get: Callable[[], Any], want: Any, patience: float = 20) -> None:
        self.claim(promises, what, self.soon(get, want, patience), want)

    def status(self, peer: str = "m1") -> Json:
        return self.admin.call(peer, "/cluster", timeout=10)[1]

    def safe(self, peer: str = "m1") -> None:
        def is_safe() -> bool:
            seen = self.status(peer)
            return bool(seen.get("safe")) and {p["machine"] for p in seen["peers"]} >= set(self.c.members)

        if not self.soon(is_safe, patience=45):
            raise RuntimeError("the drill's cluster is not safe")

    def health(self, peer: str) -> Any:
        reply = self.admin.call(peer, "/health")[1]
        return "ready" if reply.get("ready") else reply.get("reason")

    def do(self, peer: str, path: str, body: Json | None = None, who: Client | None = None, **more: Any) -> Json:
        """A step of the set-up, which must succeed."""
        for _ in range(50):
            status, reply = (who or self.lee).call(peer, path, body, timeout=15, **more)
            if status not in (-1, 429) and (body is not None or status != 503):
                break
            time.sleep(0.1)
        if not ok(status):
            raise RuntimeError(f"{peer} {path}: {status} {reply}")
        return reply

    def new(self, peer: str = "m1", **more: Any) -> str:
        return "/docs/" + str(self.do(peer, "/docs", {"title": "Terms", "text": TEXT} | more)["id"])

    def edit(self, peer: str, doc: str, find: str, replace: str, who: Client | None = None, **more: Any) -> Json:
        body = {"edits": [{"find": find, "replace": replace}], **more}
        return (who or self.lee).call(peer, doc + "/edits", body, timeout=15)[1]

    def text(self, peer: str, doc: str) -> str:
        return str(self.admin.call(peer, doc, timeout=8)[1].get("text"))

    def laptop(self, *pins: str) -> Client:
        """Starts the laptop with a new credential, and gives its owner."""
        self.c.stop("lap", signal.SIGTERM)
        if os.path.exists(key := f"{self.c.out}/laptop.key"):
            os.remove(key)
        self.w.tokens["ada"] = self.c.run("laptop", "--key", self.c.key, "--author", "ada", key).splitlines()[-1]
        self.c.start("lap")
        ada = Client(self.w, "ada", laptop=True)
        self.soon(lambda: self.health("lap"), "ready", 10 if pins else 1)
        for doc in pins:
            self.do("lap", doc.replace("docs", "pins"), who=ada, method="PUT")
        return ada

    def command(self, peers: str, *args: str, who: Client | None = None) -> tuple[int, str]:
        env = os.environ | {"RETRACT_URL": peers, "RETRACT_TOKEN": (who or self.admin).token}
        done = subprocess.run([self.c.binary, *args], env=env, capture_output=True, text=True, timeout=90, check=False)
        self.w.record(e="said", args=args, code=done.returncode, said=done.stdout + done.stderr, t=now())
        return done.returncode, done.stdout + done.stderr


class Mcp:
    def __init__(self, d: Drill, *peers: str) -> None:
        env = os.environ | {"RETRACT_URL": url(*peers), "RETRACT_TOKEN": d.agent.token}
        self.record, pipe = d.w.record, subprocess.PIPE
        self.process = subprocess.Popen([d.c.binary, "mcp"], env=env, stdin=pipe, stdout=pipe, text=True)
        about = {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "drill", "version": "1"}}
        self.ask("initialize", about)

    def line(self, line: str) -> Any:
        assert self.process.stdin and self.process.stdout
        print(line, file=self.process.stdin, flush=True)
        reply = json.loads(self.process.stdout.readline())
        self.record(e="mcp", sent=line, reply=reply, t=now())
        return reply

    def ask(self, method: str, params: Json) -> Any:
        return self.line(json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}))

    def tool(self, name: str, doc: str, **arguments: Any) -> Any:
        reply = self.ask("tools/call", {"name": name, "arguments": {"doc": doc.removeprefix("/docs/"), **arguments}})
        return json.loads(reply["result"]["content"][0]["text"])

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
