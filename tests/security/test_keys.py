"""What `perch init` makes, and what perchd and perch do with keys that are not right."""

import http.server
import ssl
import subprocess
import threading

import pytest
from intruder import tls_context
from perch_program import BIN, Perch

NODES = ["--controller", "c0=127.0.0.1@r0", "--io", "io-0=127.0.0.2", "--host", "host-0=127.0.0.3@r1"]
perch = Perch()


@pytest.fixture
def folder(tmp_path):
    said = perch("init", tmp_path / "ams", "--site", "ams", *NODES).stdout
    assert "perch_" not in said and "PRIVATE" not in said
    return tmp_path / "ams"


def complaint(role, node):
    return subprocess.run([BIN / "perchd", role, "--check", "--config", node / "node.yaml"], capture_output=True, text=True).stderr


def test_its_files_are_valid_and_private(folder):
    perch("add-node", folder, "--host", "host-1=127.0.0.4")
    old_key = (folder / "c0/node.pem").read_text()
    perch("renew", folder, "c0")
    assert (folder / "c0/node.pem").read_text() != old_key
    for role, name in [("controller", "c0"), ("io", "io-0"), ("host", "host-0"), ("host", "host-1")]:
        assert complaint(role, folder / name) == ""
    assert all(file.stat().st_mode & 0o77 == 0 for file in folder.rglob("*.*"))


@pytest.mark.parametrize("arguments", [["init", "--site", "ams", "--controller", "new=127.0.0.9"], ["add-node", "--host", "host-0=127.0.0.9"],
                                       ["add-node", "--host", "a=127.0.0.9", "--io", "b=127.0.0.3"], ["add-node", "--host", "../a=127.0.0.9"],
                                       ["add-node", "--host", "a"], ["renew", "nobody"]])
def test_a_mistake_changes_nothing(folder, arguments):
    def files():
        return {file: file.read_text() for file in folder.parent.rglob("*.*")}

    before = files()
    perch(arguments[0], folder, *arguments[1:], exits=2)
    assert files() == before


def test_a_node_starts_only_with_its_own_private_key_or_when_told_to_be_insecure(folder):
    node, key = folder / "host-0", folder / "host-0/node.pem"
    assert "is for the host host-0 at 127.0.0.3, not the io" in complaint("io", node)
    key.chmod(0o644)
    assert "chmod" in complaint("host", node)
    perch("init", folder.parent / "other", "--site", "ams", *NODES)
    (folder.parent / "other/host-0/node.pem").replace(key)
    assert "not valid in this site" in complaint("host", node)
    key.unlink()
    assert "perch add-node" in complaint("host", node)
    (node / "node.yaml").write_text((node / "node.yaml").read_text() + "insecure: true\n")
    assert complaint("host", node) == ""


@pytest.mark.parametrize("key", ["ams/host-0", "other/c0"])
def test_a_token_is_shown_only_to_a_controller_of_its_site(folder, key):
    perch("init", folder.parent / "other", "--site", "ams", *NODES)
    with http.server.HTTPServer(("127.0.0.1", 0), http.server.BaseHTTPRequestHandler) as server:
        server.socket = tls_context(folder.parent / key / "node.pem", ssl.PROTOCOL_TLS_SERVER).wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        said = Perch(folder / "admin.yaml", f"127.0.0.1:{server.server_port}")("nodes", exits=1).stderr
        server.shutdown()
    assert "its certificate is not that of a controller of ams" in said


def test_a_damaged_context_file_is_not_quoted(folder):
    context = folder / "admin.yaml"
    text = context.read_text()
    for damaged in (text.replace("token: ", ""), text.replace("token: ", "token: *"), text.replace("token: ", "token ").replace("\n    ca:", ":")):
        context.write_text(damaged)
        assert "perch_" not in Perch(context)("status", exits=2).stderr
