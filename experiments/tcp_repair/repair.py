"""Lifts a TCP connection out of one kernel socket and sets it down in another, with TCP_REPAIR (Linux 4.8 and later)."""
import fcntl
import socket
import struct
from dataclasses import dataclass

REPAIR, REPAIR_QUEUE, QUEUE_SEQ, REPAIR_OPTIONS, TIMESTAMP, REPAIR_WINDOW = 19, 20, 21, 22, 24, 29
RECEIVE_QUEUE, SEND_QUEUE = 1, 2
SIOCINQ, SIOCOUTQ, SIOCOUTQNSD = 0x541B, 0x5411, 0x894B
SO_SNDBUFFORCE, SO_RCVBUFFORCE = 32, 33
OPTION_MSS, OPTION_SCALE, OPTION_SACK, OPTION_TIMESTAMPS = 2, 3, 4, 8


@dataclass
class Queue:
    first: int  # its sequence number
    data: bytes


@dataclass
class Connection:
    local: tuple
    remote: tuple
    received: Queue
    sent: Queue
    unsent: int  # bytes at the end of `sent`
    options: bytes
    timestamp: bytes
    window: bytes


def _get(stream, name, size=4):
    return stream.getsockopt(socket.SOL_TCP, name, size)


def _set(stream, name, value):
    stream.setsockopt(socket.SOL_TCP, name, value)


def _count(stream, request):
    return struct.unpack("i", fcntl.ioctl(stream, request, bytes(4)))[0]


def _read_queue(stream, which, size):
    _set(stream, REPAIR_QUEUE, which)
    end, = struct.unpack("I", _get(stream, QUEUE_SEQ))
    data = stream.recv(size, socket.MSG_PEEK | socket.MSG_DONTWAIT) if size else b""
    return Queue((end - len(data)) % 2**32, data)


def _options(stream):
    """Linux on both ends, so that scaling, SACK and timestamps are all on."""
    scales = _get(stream, socket.TCP_INFO, 8)[6]
    mss, = struct.unpack("I", _get(stream, socket.TCP_MAXSEG))
    return struct.pack("8I", OPTION_MSS, mss, OPTION_SCALE, (scales & 15) | (scales >> 4) << 16,
                       OPTION_SACK, 0, OPTION_TIMESTAMPS, 0)


def lift(stream):
    """No segment may reach the socket from now on. It is left in repair, so that closing it sends nothing."""
    _set(stream, REPAIR, 1)
    return Connection(stream.getsockname(), stream.getpeername(),
                      _read_queue(stream, RECEIVE_QUEUE, _count(stream, SIOCINQ)),
                      _read_queue(stream, SEND_QUEUE, _count(stream, SIOCOUTQ)), _count(stream, SIOCOUTQNSD),
                      _options(stream), _get(stream, TIMESTAMP), _get(stream, REPAIR_WINDOW, 20))


def set_down(stream, connection):
    """Into a fresh socket, which stays silent until resume()."""
    _set(stream, REPAIR, 1)
    for which, queue, buffer in ((RECEIVE_QUEUE, connection.received, SO_RCVBUFFORCE), (SEND_QUEUE, connection.sent, SO_SNDBUFFORCE)):
        stream.setsockopt(socket.SOL_SOCKET, buffer, max(2 * len(queue.data), 1 << 17))
        _set(stream, REPAIR_QUEUE, which)
        _set(stream, QUEUE_SEQ, struct.pack("I", queue.first))
    stream.bind(connection.local)
    stream.connect(connection.remote)
    _set(stream, REPAIR_OPTIONS, connection.options)
    _set(stream, TIMESTAMP, connection.timestamp)
    in_flight = connection.sent.data[:len(connection.sent.data) - connection.unsent]
    for which, data in ((RECEIVE_QUEUE, connection.received.data), (SEND_QUEUE, in_flight)):
        _set(stream, REPAIR_QUEUE, which)
        if data:
            stream.sendall(data)
    _set(stream, REPAIR_WINDOW, connection.window)


def resume(stream):
    _set(stream, REPAIR, 0)
