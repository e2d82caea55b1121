"""A live socket that reads only when it is asked to."""

import json
import socket
from collections import deque

from websockets.client import ClientProtocol
from websockets.frames import Frame, Opcode
from websockets.uri import parse_uri

from _peers import give_up


class Live:
    """Without a token it says no hello. A `small` one has little room for what it has not read."""

    def __init__(self, peer, doc, tok, timeout=10, small=False, **hello):
        uri = parse_uri(f"ws{peer['url'][4:]}/v1{doc}/live")
        self.protocol, self.sock = ClientProtocol(uri, max_size=None), socket.socket()
        self.events, self.queue = deque(), deque()
        self.sock.settimeout(timeout)
        if small:
            self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        self.sock.connect((uri.host, uri.port))
        self.protocol.send_request(self.protocol.connect())
        self.flush()
        self.status = getattr(self.event(), "status_code", None)
        if self.status == 101 and tok:
            self.send({"hello": {"token": tok, **hello}})

    def flush(self):
        self.sock.sendall(b"".join(self.protocol.data_to_send()))

    def send(self, *messages):
        # The protocol refuses to write once it has seen the peer close, but a script may not have read that far.
        frame = Frame(Opcode.TEXT, "\n".join(map(json.dumps, messages)).encode())
        self.sock.sendall(frame.serialize(mask=True))

    def event(self):
        while not self.events:
            try:
                data = self.sock.recv(1 << 20)
            except ConnectionError:
                return None
            if not data:
                return None
            self.protocol.receive_data(data)
            self.events.extend(self.protocol.events_received())
        return self.events.popleft()

    def frame(self):
        """The next frame's text, or None at the end."""
        while (frame := self.event()) and frame.opcode != Opcode.CLOSE:
            if frame.opcode == Opcode.TEXT:
                return bytes(frame.data).decode()
        return None

    def next(self):
        """A message, or `closed`. It raises TimeoutError."""
        while not self.queue:
            if (frame := self.frame()) is None:
                return {"closed": {}}
            self.queue.extend(json.loads(line) for line in frame.split("\n") if line)
        return self.queue.popleft()

    def expect(self, kind):
        """The next message of that kind, or else an error or the end."""
        while not (message := self.next()).keys() & {kind, "error", "closed"}:
            pass
        return message

    def get(self, kind):
        """What the next message of that kind says."""
        message = self.expect(kind)
        return message[kind] if kind in message else give_up(f"no {kind} but {message}")
