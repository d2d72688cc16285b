"""Join this terminal to the serial console at a URL. Ctrl-] leaves. It needs websocket-client."""

import os
import sys
import termios
import threading
import tty

import websocket

LEAVE = b"\x1d"


def send_keys(console: websocket.WebSocket) -> None:
    while (keys := os.read(0, 4096)) and keys != LEAVE:
        console.send_binary(keys)
    console.send_close()


console, settings = websocket.create_connection(sys.argv[1]), termios.tcgetattr(0)
tty.setraw(0)
try:
    threading.Thread(target=send_keys, args=(console,), daemon=True).start()
    while (frame := console.recv_data())[0] != websocket.ABNF.OPCODE_CLOSE:
        os.write(1, frame[1])
finally:
    termios.tcsetattr(0, termios.TCSADRAIN, settings)
print("\n" + frame[1][2:].decode())
