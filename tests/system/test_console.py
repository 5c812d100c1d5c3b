"""The web console, in headless Chromium."""

import os
import re
from pathlib import Path

import pytest

from console_browser import open_console
from harness import wait_until
from harness.api import ApiClient
from harness.disk import Disk
from host_agent import run_agent
from test_api import create_client
from volume_data import (BLOCK_SIZE, LONG_DESTAGE_AGE, MIB, assert_contents, create_filled_volume,
                         detach_after_last_request, open_disk)

WEB_DIRECTORY = Path(__file__).parents[2] / "src" / "http" / "web"
MARKUP = "<img/src=x/onerror=document.title=1><b>'\"&amp;"
FIRST_CELLS = "tbody td:first-child"
ALERT = "dialog [role=alert]"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(destage_age=LONG_DESTAGE_AGE)


@pytest.fixture
def client(cluster):
    return ApiClient(cluster)


@pytest.fixture
def browser(cluster):
    with open_console(cluster) as console_browser:
        yield console_browser


def fetch_file(client, path, **headers):
    client.connection.request("GET", path, headers=headers)
    response = client.connection.getresponse()
    return response.status, response.headers, response.read()


def get_response_status(client, path, **headers):
    return fetch_file(client, path, **headers)[0]


def confirm_guards(browser, *parameters):
    """Requires that the API refuses the open dialog, which then needs each of `parameters`."""
    browser.submit_dialog()
    wait_until(lambda: browser.get_texts("dialog .checkbox"), "the guards' checkboxes")
    assert len(browser.get_texts("dialog .checkbox :required:not(:checked)")) == len(parameters)
    for parameter in parameters:
        assert browser.get_texts("dialog form:invalid")
        browser.submit_dialog(**{parameter: True})
    browser.wait_for_dialog_close()


def test_only_the_login_page_is_served_without_a_token(cluster, client):
    viewer = create_client(cluster, "monitor", "viewer")
    cookie = f"other=1; symblock_token={viewer.token}"
    file_paths = list(WEB_DIRECTORY.glob("*/**/*.*"))
    assert len(file_paths) > 20
    for file_path in file_paths:
        path = f"/{file_path.relative_to(WEB_DIRECTORY)}"
        assert get_response_status(client, path) == (200 if path.startswith("/login/") else 401)
        status, headers, body = fetch_file(client, path, Cookie=cookie)
        assert (status, body) == (200, file_path.read_bytes())
        assert headers["Content-Security-Policy"].startswith("default-src 'none'; ")
    assert fetch_file(client, "/")[2] == (WEB_DIRECTORY / "login" / "index.html").read_bytes()
    for path in ("/v1/status", "/console/../v1/status", "/login/../console/main.js", "/login/"):
        assert get_response_status(client, path, Cookie=cookie) in (401, 404), path
    assert get_response_status(client, "/console/main.js", Cookie=cookie[:-8] + "0" * 8) == 401
    cluster.run_command("admin", "delete", "monitor")
    assert get_response_status(client, "/console/main.js", Cookie=cookie) == 401


def test_console_snapshots_a_volume_and_shows_a_crash_and_its_repair(start_cluster):
    # With two controllers, the repair cannot end before the test restarts the crashed one.
    cluster = start_cluster(controllers=2)
    with open_console(cluster) as browser:
        browser.log_in(ApiClient(cluster).token)
        assert browser.driver.execute_cdp_cmd("Storage.getCookies", {})["cookies"] == []
        browser.click_element("nav a", "Volumes")
        browser.run_action("Create volume", name="disk", size="1.5 MiB")
        browser.wait_for_texts("#console h1", ["disk"])
        assert cluster.run_query("volume", "show", "disk")["size_bytes"] == 3 * MIB // 2
        disk = open_disk(cluster, "disk")
        data = os.urandom(BLOCK_SIZE)
        disk.write(data)
        browser.run_action("Take snapshot", name="first")
        browser.wait_for_text(FIRST_CELLS, "disk@first")
        browser.click_element("button", "Take snapshot")
        browser.submit_dialog(name="first")
        browser.wait_for_text(ALERT, "'disk@first' already exists")
        browser.click_element("dialog button", "Cancel")

        browser.click_element("nav a", "Overview")
        browser.wait_for_text(".summary", "Fully redundant")

        def has_plotted_reads():
            for _ in range(100):
                disk.read(BLOCK_SIZE)
            return browser.driver.execute_script("""return Object.values(Chart.instances).slice(
                0, 2).every(chart => chart.data.datasets[0].data.some(point => point.y > 0))""")

        wait_until(has_plotted_reads, "a rate and a latency in the plots")
        cluster.kill_nodes("controller-1")
        browser.wait_for_text(".summary", "Copies are missing")
        browser.wait_for_text("#health", "degraded")
        browser.wait_for_text("#risks", "Nodes that are down: controller-1")
        browser.wait_for_texts("#repair small", ["128 of 128", "0 of 128", "128 of 128"])
        browser.wait_for_text(".bars", "down")
        assert disk.read(BLOCK_SIZE) == data

        cluster.start_node("controller-1")
        browser.wait_for_text(".summary", "Fully redundant")
        browser.wait_for_texts("#repair", [])
        for event in ("controller-1 is down", "controller-1 is up"):
            browser.wait_for_text(".events li", event)
        browser.open_page("nodes", "Nodes")
        browser.wait_for_texts(".card > header small", ["2 of 2 up", "3 of 3 up", "1 of 1 up"])
        assert open_disk(cluster, "disk@first").read(BLOCK_SIZE) == data


def test_console_asks_for_each_guard(cluster, client, browser):
    data = create_filled_volume(cluster, "disk", MIB)
    client.call_route("POST", "/v1/snapshots", {"name": "disk@first"})
    disk = open_disk(cluster, "disk")
    disk.write(bytes(BLOCK_SIZE))
    browser.log_in(client.token)
    browser.open_page("snapshots/disk@first", "disk@first")
    browser.click_element("button", "Roll back")
    confirm_guards(browser, "accept_data_loss", "detach")
    del disk
    detach_after_last_request(cluster, "disk")
    assert_contents(cluster, "disk", data)
    browser.run_action("Clone", name="clone")

    browser.wait_for_texts("#console h1", ["clone"])
    browser.click_element("button", "Resize")
    browser.submit_dialog(size="2T")
    browser.wait_for_text(ALERT, "from 1 MiB to 2 TiB")
    browser.fill_fields("dialog", allow_large_growth=True, size="3T")
    confirm_guards(browser, "allow_large_growth")
    assert cluster.run_query("volume", "show", "clone")["size_bytes"] == 3 << 40

    disk = open_disk(cluster, "disk")
    disk.read(BLOCK_SIZE)
    browser.open_page("volumes/disk", "disk")
    browser.click_element(".page-header button", "Delete")
    confirm_guards(browser, "accept_data_loss", "detach", "with_snapshots")
    browser.wait_for_texts(FIRST_CELLS, ["clone"])
    browser.open_page("deleted-volumes", "Deleted volumes")
    browser.run_action("Restore", "td", new_name="restored")
    assert_contents(cluster, "restored", data)


def test_console_manages_each_kind_of_object(cluster, client, browser):
    def check_fields(path, **fields):
        assert client.call_route("GET", f"/v1/{path}").items() >= fields.items()

    cluster.create_volume("old", MIB)
    browser.log_in(client.token)
    browser.open_page("volumes/old", "old")
    browser.run_action("Rename", new_name="disk")
    browser.wait_for_texts("#console h1", ["disk"])
    browser.run_action("Set limits", iops="500", bandwidth="2M", weight="7")
    browser.run_action("Set policy", policy="write-through")
    check_fields("volumes/disk", max_iops=500, max_bandwidth_bytes=2 * MIB, weight=7,
                 policy="write-through")
    browser.run_action("Take snapshot", name="first")
    browser.run_action("Hold", "td")
    check_fields("snapshots/disk@first", is_held=True)
    browser.run_action("Release", "td")
    browser.run_action("Delete", "td")
    assert client.list_items("/v1/snapshots") == []

    browser.open_page("schedules", "Schedules")
    browser.run_action("Create schedule", name="daily", volumes="disk", minutes="1440")
    assert client.list_items("/v1/schedules")[0]["interval_seconds"] == 86400
    browser.run_action("Delete", "td")
    assert client.list_items("/v1/schedules") == []

    browser.open_page("hosts", "Hosts")
    browser.run_action("Create host", name="web")
    browser.click_element("dialog button", "Close")
    browser.run_action("Grant", volumes="disk", mode="read-only")
    browser.run_action("Fence")
    check_fields("hosts/web", state="fenced", read_only_volumes=["disk"])
    browser.run_action("Unfence")
    browser.run_action("Rekey")
    host_path = cluster.directory / "web.toml"
    host_path.touch(0o600)
    host_path.write_text(browser.driver.find_element("css selector", "textarea").text)
    assert len(cluster.run_query("volume", "list", "--config", host_path)) == 1
    browser.click_element("dialog button", "Close")
    browser.run_action("Revoke", "td")
    check_fields("hosts/web", state="active", read_only_volumes=[])
    browser.run_action("Delete")
    assert client.list_items("/v1/hosts") == []

    client.call_route("DELETE", "/v1/volumes/disk?accept_data_loss=true&with_snapshots=true")
    browser.open_page("deleted-volumes", "Deleted volumes")
    browser.run_action("Purge", "td", is_confirmed=True)
    assert client.list_items("/v1/deleted-volumes") == []

    browser.open_page("administrators", "Administrators")
    browser.run_action("Create administrator", name="alice", role="operator")
    token = re.search(r"Token: (\S+)", browser.driver.find_element("css selector", "textarea").text)
    assert ApiClient(cluster, token[1]).call_route("GET", "/v1/identity")["role"] == "operator"
    browser.click_element("dialog button", "Close")
    browser.run_action("Delete", "td")
    assert len(client.list_items("/v1/administrators")) == 1


def test_console_reports_and_erases_the_marks_of_a_fenced_host(cluster, client, browser):
    cluster.create_volume("disk", MIB)
    with run_agent(cluster.create_host("web", "disk")) as get_uri:
        disk = Disk(get_uri("disk"))
        disk.read(BLOCK_SIZE)
    browser.log_in(client.token)
    browser.open_page("hosts/web", "web")
    browser.run_action("Fence")
    browser.run_action("Unfence")
    browser.wait_for_text("#toasts .warning", "interruption marks on disk")
    browser.run_action("Grant", volumes="disk", detach=True)
    assert client.call_route("POST", "/v1/hosts/web/grants", {"volumes": ["disk"]})["marks"] == []


def test_dialog_does_not_change_an_object_that_has_taken_the_name(cluster, client, browser):
    def swap_volume_names():
        for name, new_name in (("disk", "temporary"), ("other", "disk"), ("temporary", "other")):
            client.call_route("POST", f"/v1/volumes/{name}/rename", {"new_name": new_name})

    def replace_snapshot():
        client.call_route("DELETE", "/v1/snapshots/disk@first")
        client.call_route("POST", "/v1/snapshots", {"name": "disk@first"})

    def replace_host():
        client.call_route("DELETE", "/v1/hosts/web")
        client.call_route("POST", "/v1/hosts", {"name": "web"})

    client.call_route("POST", "/v1/volumes", {"names": ["disk", "other"], "size_bytes": MIB})
    client.call_route("POST", "/v1/snapshots", {"names": ["disk@first", "other@first"]})
    client.call_route("POST", "/v1/hosts", {"name": "web"})
    browser.log_in(client.token)
    for path, label, replace_object in (("snapshots/disk@first", "Roll back", swap_volume_names),
                                        ("volumes/disk", "Delete", swap_volume_names),
                                        ("snapshots/disk@first", "Delete", replace_snapshot),
                                        ("hosts/web", "Rekey", replace_host)):
        browser.open_page(path, path.partition("/")[2])
        browser.click_element(".page-header button", label)
        replace_object()
        audit_entry = client.list_items("/v1/audit")[0]
        browser.submit_dialog()
        browser.wait_for_text(ALERT, "was replaced after this page was loaded")
        assert client.list_items("/v1/audit")[0] == audit_entry
        browser.click_element("dialog button", "Cancel")


def test_row_actions_and_fence_keep_an_object_that_has_taken_the_name(cluster, client, browser):
    def replace_object(collection, name, **fields):
        client.call_route("DELETE", f"/v1/{collection}/{name}")
        client.call_route("POST", f"/v1/{collection}", {"name": name, **fields})

    def replace_host():
        replace_object("hosts", "web")
        client.call_route("POST", "/v1/hosts/web/grants", {"volumes": ["disk"]})

    schedule = {"volumes": ["disk"], "interval_seconds": 86400, "keep_count": 1}
    cluster.create_volume("disk", MIB)
    cluster.create_host("web", "disk")
    client.call_route("POST", "/v1/schedules", {"name": "daily", **schedule})
    client.call_route("POST", "/v1/administrators", {"name": "alice", "role": "viewer"})
    browser.log_in(client.token)
    for path, title, selector, label, values, replace in (
            ("hosts/web", "web", ".page-header", "Fence", {}, replace_host),
            ("volumes/disk", "disk", "td", "Revoke", {}, replace_host),
            ("hosts/web", "web", ".page-header", "Grant", {"volumes": "disk"}, replace_host),
            ("schedules", "Schedules", "td", "Delete", {},
             lambda: replace_object("schedules", "daily", **schedule)),
            ("administrators", "Administrators", "td", "Delete", {},
             lambda: replace_object("administrators", "alice", role="viewer"))):
        browser.open_page(path, title)
        browser.click_element(f"{selector} button", label)
        replace()
        audit_entry = client.list_items("/v1/audit")[0]
        browser.submit_dialog(**values)
        browser.wait_for_text(ALERT, "was replaced after this page was loaded")
        assert client.list_items("/v1/audit")[0] == audit_entry
        browser.click_element("dialog button", "Cancel")

    deletion_path = "/v1/volumes/disk?accept_data_loss=true&detach=true&with_snapshots=true"
    client.call_route("DELETE", deletion_path)
    browser.open_page("deleted-volumes", "Deleted volumes")
    browser.wait_for_texts(FIRST_CELLS, ["disk"])
    new_id = client.call_route("POST", "/v1/volumes", {"name": "disk", "size_bytes": MIB})["id"]
    client.call_route("DELETE", deletion_path)
    browser.run_action("Purge", "td", is_confirmed=True)
    assert [row["id"] for row in client.list_items("/v1/deleted-volumes")] == [new_id]


def test_page_keeps_its_volume_and_the_limits_that_others_have_set(cluster, client, browser):
    cluster.create_volume("disk", MIB)
    browser.log_in(client.token)
    browser.open_page("volumes/disk", "disk")
    browser.click_element(".page-header button", "Set limits")
    client.call_route("PATCH", "/v1/volumes/disk", {"max_iops": 500, "weight": 7})
    browser.submit_dialog(bandwidth="2M")
    browser.wait_for_dialog_close()
    assert client.call_route("GET", "/v1/volumes/disk").items() >= {
        "max_iops": 500, "weight": 7, "max_bandwidth_bytes": 2 * MIB}.items()
    browser.wait_for_text("dd", "500 ops/s")

    client.call_route("POST", "/v1/volumes/disk/rename", {"new_name": "old"})
    cluster.create_volume("disk", 2 * MIB)
    browser.wait_for_texts("#health .badge", ["ok"])
    cluster.kill_nodes("pool-1", "pool-2")  # The change of the health reloads the page.
    browser.wait_for_text("#console .notice", "was replaced after this page was loaded")
    assert browser.get_texts("#console button") == ["Show the new one"]
    browser.click_element("button", "Show the new one")
    browser.wait_for_text("dd", "2 MiB")


def test_failures_that_the_map_cannot_record_are_shown(cluster, client, browser):
    browser.log_in(client.token)
    browser.wait_for_text(".usage", "usable")
    cluster.kill_nodes("etcd-1")
    cluster.kill_nodes(*cluster.get_node_names("pool"))
    browser.wait_for_text(".summary", "Copies may be missing")
    browser.wait_for_texts(".usage", ["Unknown"])


def test_capacity_has_a_trend_and_a_forecast(cluster, client, browser):
    create_filled_volume(cluster, "disk", 4 * MIB, "write-through")
    key = "capacity_" + client.call_route("GET", "/v1/identity")["cluster_id"]
    browser.driver.execute_script(
        "localStorage[arguments[0]] = JSON.stringify([{x: Date.now() - 7200000, y: 0}])", key)
    browser.log_in(client.token)
    browser.wait_for_text("header small", " MiB in 2 h. At that rate, the rest lasts ")


def test_lists_are_searched_and_paged(cluster, client, browser):
    names = [f"disk-{index:05}" for index in range(25000)]
    client.call_route("POST", "/v1/volumes", {"names": names, "size_bytes": MIB})
    browser.log_in(client.token)
    browser.open_page("volumes", "Volumes")
    browser.wait_for_texts(FIRST_CELLS, names[:50])
    for label, first_index in (("Next", 50), ("Next", 100), ("Previous", 50)):
        browser.click_element("button", label)
        browser.wait_for_texts(FIRST_CELLS, names[first_index:first_index + 50])
    browser.fill_fields(".list", search="9999")
    browser.wait_for_texts(FIRST_CELLS, ["disk-09999", "disk-19999"])


def test_each_role_sees_only_its_controls_until_its_token_is_deleted(cluster, client, browser):
    client.call_route("POST", "/v1/volumes", {"names": ["disk", "old"], "size_bytes": MIB})
    client.call_route("DELETE", "/v1/volumes/old?accept_data_loss=true&detach=true")
    client.call_route("POST", "/v1/snapshots", {"name": "disk@first"})
    client.call_route("POST", "/v1/schedules", {"name": "daily", "volumes": ["disk"],
                                                "interval_seconds": 86400, "keep_count": 1})
    cluster.create_host("web", "disk")
    titles = {"volumes": "Volumes", "volumes/disk": "disk", "snapshots": "Snapshots",
              "snapshots/disk@first": "disk@first", "schedules": "Schedules", "hosts": "Hosts",
              "hosts/web": "web", "deleted-volumes": "Deleted volumes", "audit": "Audit log",
              "administrators": "Administrators"}
    labels = {}
    for role in ("viewer", "operator"):
        browser.log_in(create_client(cluster, role, role).token)
        labels[role] = set()
        for path, title in titles.items():
            browser.open_page(path, title)
            wait_until(lambda: not browser.driver.find_elements("css selector", "[aria-busy=true]"),
                       "the page's lists")
            labels[role].update(browser.get_texts("#console button"))
        cluster.run_command("admin", "delete", role)
        browser.wait_for_text("#login [role=alert]", "its administrator was deleted")
        assert browser.get_texts("#console") == []
    assert labels["viewer"] == {"Refresh"}
    assert labels["operator"] >= {"Create volume", "Delete", "Restore", "Revoke", "Fence"}
    assert not labels["operator"] & {"Purge", "Create administrator"}

    browser.submit_token(MARKUP)
    browser.wait_for_text("#login [role=alert]", "not a token")
    browser.log_in(client.token)
    browser.driver.refresh()
    browser.click_element("aside button", "Log out")
    browser.wait_for_text("#login", "Log in")
    assert browser.driver.execute_script("return sessionStorage.token") is None


def test_markup_stays_text(cluster, client, browser):
    def check_markup(selector):
        browser.wait_for_text(selector, MARKUP.partition("'")[0])
        assert browser.driver.find_elements("css selector", "b:not(.legend *), [src^=x]") == []

    browser.log_in(client.token)
    browser.open_page("volumes", "Volumes")
    browser.click_element("button", "Create volume")
    for values in ({"name": "disk", "size": MARKUP}, {"name": MARKUP, "size": "1M"}):
        browser.submit_dialog(**values)
        check_markup(ALERT)
    browser.click_element("dialog button", "Cancel")
    browser.open_page("hosts", "Hosts")
    browser.run_action("Create host", name="web", nqn=f"nqn.{MARKUP}")
    browser.click_element("dialog button", "Close")
    check_markup("dd")
    browser.open_page("hosts", "Hosts")
    check_markup("td")
    browser.open_page("audit", "Audit log")
    browser.fill_fields(".list", request=MARKUP.partition("'")[0], outcome="refused")
    browser.wait_for_texts("td .badge", ["refused"])
    check_markup("td code")
    browser.driver.execute_script(
        "location.hash = '#/volumes/' + encodeURIComponent(arguments[0])", MARKUP)
    check_markup("#console .notice")
    browser.open_page("constructor/%", "No such page")


def test_console_shows_outages_and_a_loss(cluster, client, browser):
    def check_outage():
        browser.wait_for_text("#failure", "The cluster is unreachable")
        assert browser.get_texts("#health .badge") == ["unreachable"]
        assert browser.get_texts(".summary strong") == ["Unknown"] * 3

    browser.log_in(client.token)
    browser.wait_for_texts("#health .badge", ["ok"])
    with cluster.pause_node("api"):
        check_outage()
    browser.wait_for_texts("#health .badge", ["ok"])
    cluster.kill_nodes("api")
    check_outage()
    cluster.start_node("api")
    browser.wait_for_texts("#health .badge", ["ok"])
    create_filled_volume(cluster, "disk", MIB)
    controller_names = cluster.get_node_names("controller")
    cluster.destroy_nodes(*controller_names)
    browser.wait_for_text("#failure", "controller has")
    check_outage()
    for name in controller_names:
        cluster.start_node(name)
    browser.wait_for_text(".summary", "Data is lost")
    browser.wait_for_text("#risks code", "symblock recover")
    browser.open_page("volumes", "Volumes")
    browser.wait_for_texts("td .badge", ["lost data"])
    browser.wait_for_text(".load-time", "As of ")
    cluster.run_command("recover", "disk", "--accept-data-loss")
    browser.wait_for_texts("td .badge", ["detached"])
