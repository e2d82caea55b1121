"""`status` on a laptop says "Needs attention: ." if the trouble is the laptop's own."""

from _cluster import cli, health, laptop, server, start
from _peers import end, need, until

L, LEE = laptop(100, "lee")
start([L], [server(1)])
need(until(lambda: "ready" in health(L), 20), "the laptop does not start")
done = cli(L, LEE, "status")
need(done.returncode == 3, done.stdout + done.stderr)
end("" if "1 peer unable to tell" in done.stdout else done.stdout)
