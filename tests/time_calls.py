"""Times every call through HTTP, the live socket, the commands and MCP, and checks the answers.

`./test` does not run it; docs/speed.md has the command.
"""

from pathlib import Path

import pytest
from conftest import BINARY, Cluster
from mcp import Client, StdioServerParameters
from test_mcp import Agent
from timing import over_commands, over_http, over_mcp, over_socket
from timing.clock import Clock
from timing.subject import Size, build

ROUNDS = 7
SIZES = [Size("small", 50, 5_000), Size("big", 900, 3_000_000), Size("crowded", 50, 5_000, crowd=20_000)]


async def measure(cluster: Cluster, size: Size, folder: Path) -> Clock:
    folder.mkdir()
    subject = build(cluster, size)
    print(f"\n{size.name}: {len(subject.text):,} characters, and a run of {subject.edits:,} edits")
    clock = Clock(cluster.urls[0])
    arguments = ["mcp", "--url", cluster.urls[0], "--token", cluster.token("timer", "agent")]
    async with Client(StdioServerParameters(command=BINARY, args=arguments)) as client:
        for turn in range(ROUNDS):
            over_http.play(subject, clock, turn)
            over_socket.play(subject, clock, turn)
            over_commands.play(subject, clock, turn, folder)
            await over_mcp.play(subject, clock, Agent(client, subject.doc))
    over_commands.archive(clock, folder.parent / "peer0", folder)
    clock.stop()
    return clock


@pytest.mark.anyio
async def test_print_the_times(cluster: Cluster, tmp_path: Path) -> None:
    small, big, crowded = [await measure(cluster, size, tmp_path / size.name) for size in SIZES]
    for interface in dict.fromkeys(interface for interface, _ in small.calls):
        print(f"\n| {interface} | Small | Big | Big: others wait | Crowded |\n| --- | --: | --: | --: | --: |")
        for row in (row for row in small.calls if row[0] == interface):
            cells = small.median_ms(row), big.median_ms(row), big.others_wait_ms(row), crowded.median_ms(row)
            print(f"| {row[1]} | {' | '.join(f'{cell:.1f}' for cell in cells)} |")
