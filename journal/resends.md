# Recognising a resend when the rules can change

## The problem

The first release recognised a resent edit by building it again and comparing hashes. That ties every stored change to the rules
that wrote it: after an upgrade, the same request builds other bytes, and an edit that was in flight would show twice.

## Options

These were compared on paper, and only the last was built.

| Option | Why not |
| --- | --- |
| Keep every old version of the rules | The old code could never go. |
| Store a fingerprint of the request in every change | It is random, so no compressor shrinks it, and a keystroke takes under a byte on disk. |
| Compare the texts before and after | It needs two checkouts for each resend. It is kept for format 1, which has nothing better. |
| **Read the request back from the change where it can be, and store a fingerprint where it cannot** | Chosen. |

Nearly every change starts with the very splice that was asked for, followed by claims. Only a paste that was compared, a move or a
request of several steps needs the fingerprint, and those are rare and large.

## Format and rules belong to a run

A run's opening names its format and its rules, and all its changes follow them. So two peers of different releases never both write the
next change of one run, in two ways. The price is that a run which is open across an upgrade takes no more edits, and its client opens
another. A peer says so only once every home has answered, since the first copy may be on any of them.

Building the same bytes is still needed for two copies that are written at once on two peers.
[claims.md](claims.md) says how the rules broke that, and how the random test found it.
