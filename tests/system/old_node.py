"""Usage: old_node.py ADDRESS PORT REPLY_HEX COMMAND...

In a new network namespace, runs COMMAND beside a listener that sends the reply to its first client.
"""

import socket
import subprocess
import sys
import threading

TIMEOUT_SECONDS = 30


def send_reply(listener, reply):
    with listener.accept()[0] as connection:
        connection.sendall(reply)
        threading.Event().wait()


if __name__ == "__main__":
    address, port, reply_hex, *command = sys.argv[1:]
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    arguments = socket.create_server((address, int(port))), bytes.fromhex(reply_hex)
    threading.Thread(target=send_reply, args=arguments, daemon=True).start()
    sys.exit(subprocess.run(command, timeout=TIMEOUT_SECONDS).returncode)
