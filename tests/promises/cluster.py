"""Machines, their peers and their network. Each machine is a network namespace, and this process's namespace routes between them."""

import os
import shutil
import signal
import subprocess
import threading
import time

from wire import Record, now

MACHINES = ["m0", "m1", "m2", "m3", "m4", "m5", "lap"]  # m5 joins later
PEERS = {"m0a": "m0", "m0b": "m0", "m1": "m1", "m2": "m2", "m3": "m3", "m4": "m4", "m5": "m5", "lap": "lap"}
GRACE_S = 10


def ip(machine: str) -> str:
    return f"10.77.{MACHINES.index(machine)}.2"


def http(peer: str) -> tuple[str, int]:
    return ip(PEERS[peer]), 7401 if peer == "m0b" else 7400


def listen(peer: str) -> str:
    return f"{ip(PEERS[peer])}:{7301 if peer == 'm0b' else 7300}"


def peers_of(machine: str) -> list[str]:
    return [p for p, m in PEERS.items() if m == machine]


def batch(lines: list[str], *prefix: str) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


class Cluster:
    def __init__(self, binary: str, out: str, disks: str, record: Record, offices: int) -> None:
        self.binary, self.out, self.disks, self.record, self.offices = binary, out, disks, record, offices
        self.key, self.members = f"{out}/key", MACHINES[:5]
        self.procs: dict[str, subprocess.Popen[bytes]]
        self.cuts: dict[tuple[str, str], int]
        self.holders, self.procs, self.cuts, self.lock = {}, {}, {}, threading.RLock()
        batch(["link set lo up"])
        with open("/proc/sys/net/ipv4/ip_forward", "w") as f:
            f.write("1")
        for i, m in enumerate(MACHINES):
            # The holder ends when its input closes, so no namespace outlives this process.
            holder = self.holders[m] = subprocess.Popen(
                ["unshare", "-n", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
            )
            assert holder.stdout
            holder.stdout.readline()
            batch(
                [
                    f"link add {m} type veth peer name eth0 netns {holder.pid}",
                    f"addr add 10.77.{i}.1/24 dev {m}",
                    f"link set {m} up",
                ]
            )
            batch(
                [
                    "link set lo up",
                    f"addr add {ip(m)}/24 dev eth0",
                    "link set eth0 up",
                    f"route add default via 10.77.{i}.1",
                ],
                *self.inside(m),
            )
        self.found()

    def inside(self, machine: str) -> list[str]:
        return ["nsenter", "-t", str(self.holders[machine].pid), "-n"]

    def dir(self, peer: str) -> str:
        return f"{self.disks}/{peer}"

    def servers(self) -> list[str]:
        return [p for m in self.members for p in peers_of(m)]

    def run(self, *args: str) -> str:
        return subprocess.run([self.binary, *args], capture_output=True, text=True, check=True).stdout.strip()

    def found(self) -> None:
        """A new key, and one server that founds its cluster."""
        self.run("init", self.key)
        self.run("found", "--dir", self.dir(self.members[0]))

    def command(self, *args: str, timeout: float = 120) -> int | None:
        """Runs one of the product's commands, and records how it ended."""
        t0 = now()
        try:
            done = subprocess.run([self.binary, *args], capture_output=True, text=True, timeout=timeout, check=False)
            code, said = done.returncode, (done.stdout + done.stderr)[-600:]
        except subprocess.TimeoutExpired:
            code, said = None, "no end"
        self.record(
            e="command",
            name=args[0],
            args=[a for a in args[1:] if not a.startswith("rt1.")],
            t0=t0,
            t1=now(),
            code=code,
            said=said,
        )
        return code

    def start(self, machine: str) -> None:
        with self.lock:
            for p in peers_of(machine):
                if p in self.procs:
                    continue
                args = [
                    "--dir",
                    self.dir(p),
                    "--machine",
                    machine,
                    "--name",
                    p,
                    "--http",
                    "{}:{}".format(*http(p)),
                    "--plain-http",
                    "--grace",
                    f"{GRACE_S}s",
                    "--join",
                    ",".join(listen(s) for s in self.servers()),
                ]
                if machine == "lap":
                    args += ["--key", f"{self.out}/laptop.key"]
                else:
                    args += ["--key", self.key, "--listen", listen(p)] + [
                        "--office",
                        f"o{MACHINES.index(machine) % 2}",
                    ] * self.offices
                with open(f"{self.out}/{p}.log", "a") as log:
                    self.procs[p] = subprocess.Popen(
                        [*self.inside(machine), self.binary, "peer", *args],
                        stdin=subprocess.DEVNULL,
                        stdout=log,
                        stderr=log,
                    )
                self.record(e="start", peer=p, t=now())

    def stop(self, machine: str, how: signal.Signals = signal.SIGKILL) -> None:
        with self.lock:
            procs = {p: self.procs.pop(p) for p in peers_of(machine) if p in self.procs}
        for proc in procs.values():
            proc.send_signal(how)
        for p, proc in procs.items():
            try:
                proc.wait(60)
            except subprocess.TimeoutExpired:
                self.record(e="exit", peer=p, t=now(), code="did not stop within 60 s")
                proc.kill()
                proc.wait()

    def signal(self, machine: str, how: signal.Signals) -> None:
        for p in peers_of(machine):
            if p in self.procs:
                self.procs[p].send_signal(how)

    def reap(self) -> None:
        """Records peers that ended by themselves."""
        with self.lock:
            for p, proc in list(self.procs.items()):
                if proc.poll() is not None:
                    self.record(e="exit", peer=p, t=now(), code=proc.returncode)
                    del self.procs[p]

    def cut(self, pairs: list[tuple[str, str]], step: int = 1) -> None:
        """Drops every packet from the first machine of a pair to the second. A `step` of -1 ends that."""
        with self.lock:
            lines = []
            for a, b in pairs:
                before = self.cuts.get((a, b), 0)
                self.cuts[a, b] = before + step
                if 0 in (before, before + step):
                    lines.append(f"rule {'add' if step > 0 else 'del'} from {ip(a)} to {ip(b)} blackhole pref 100")
            if lines:
                batch(lines)

    def wipe(self, machine: str) -> None:
        for p in peers_of(machine):
            shutil.rmtree(self.dir(p), ignore_errors=True)

    def copy(self, machine: str, source: str, target: str) -> None:
        for p in peers_of(machine):
            shutil.rmtree(self.dir(p) + target, ignore_errors=True)
            shutil.copytree(self.dir(p) + source, self.dir(p) + target)

    def watch_noise(self) -> None:
        """Records how long the computer kept the peers, or this process, from running. Deadlines leave that time out."""
        seen: dict[str, float]
        seen, last = {}, now()
        while self.holders:
            time.sleep(0.1)
            worst = 0.0
            for proc in list(self.procs.values()):
                try:
                    for task in os.listdir(f"/proc/{proc.pid}/task"):
                        with open(f"/proc/{proc.pid}/task/{task}/schedstat") as f:
                            waited = int(f.read().split()[1]) / 1e9
                        worst, seen[task] = max(worst, waited - seen.get(task, 0)), waited
                except (OSError, IndexError):
                    pass
            t = now()
            self.record(e="noise", t=t, lost=round(max(worst, t - last - 0.11), 4))
            last = t
            self.reap()

    def close(self) -> None:
        for m in MACHINES:
            self.stop(m)
        holders, self.holders = self.holders, {}
        for holder in holders.values():
            holder.kill()
            holder.wait()
