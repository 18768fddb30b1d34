"""One controller of three has a disk that is damaged in a way that etcd does not notice."""

from controller_site import eventually, kill, start


def test_an_empty_controller_joins_though_a_voter_has_a_damaged_record(site):
    database = site[0].data / "etcd/member/snap/db"
    for _ in range(2):  # a key shows in the file only after the transaction before it is whole
        site.write(site[0])
        eventually(lambda: f"test/{site.writes}".encode() in database.read_bytes())
    kill(site[0])
    database.write_bytes(database.read_bytes().replace(b"acknowledged", b"bcknowledged"))
    start(site[0])
    site.await_whole()

    kill(site[2])
    site[2].swap_disk("empty")
    start(site[2])
    site.await_whole()


def test_a_controller_whose_own_record_is_damaged_joins_afresh_and_keeps_its_files(site):
    kill(site[0])
    (site[0].data / "record.json").write_text("garbled")
    start(site[0])
    site.await_whole()
    assert (site[0].data / "set-aside-1/etcd").exists()
    assert (site[0].data / "record.json.damaged").read_text() == "garbled"
