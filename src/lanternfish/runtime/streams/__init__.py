"""Streams: WebSocket over TLS over TCP, which carry a reader's datagrams where UDP is blocked.

`listener` accepts them at a relay or an authority, and `dialler` opens them at a reader. Both are a
`carrier`, which the event loop uses as it does the UDP sockets. A `connection` is one socket, and `framing`
turns its bytes into datagrams. TLS and WebSocket are imported only when the first stream is needed.
"""
