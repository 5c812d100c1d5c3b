"""Operates the web console in headless Chromium."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from harness import wait_until

# Chromium resolves no name, and makes no request of its own.
CHROMIUM_OPTIONS = [
    "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
    "--disable-background-networking", "--disable-component-update", "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--disable-dev-shm-usage",
    "--window-size=1440,1100"]
# Each script finds and uses an element in one step, because the page may replace it at any time.
FIND_ELEMENTS = """const elements = [...document.querySelectorAll(arguments[0])].filter(
    element => element.checkVisibility() && !element.closest("[aria-busy=true]"));"""
GET_TEXTS = FIND_ELEMENTS + "return elements.map(element => element.innerText);"
CLICK_ELEMENT = FIND_ELEMENTS + """const target = elements.find(
    element => element.innerText.trim() === arguments[1] && !element.disabled);
    target?.click();
    return Boolean(target);"""
# A user's selection fires "input" and "change", but Selenium's only "change".
DISPATCH_INPUT_EVENT = 'arguments[0].dispatchEvent(new Event("input", {bubbles: true}));'


def trust_authority(home_directory, ca_path):
    """Imports the authority into a new certificate database, as a user's browser would."""
    directory = Path(home_directory, ".pki", "nssdb")
    directory.mkdir(parents=True)
    for arguments in (["-N", "--empty-password"], ["-A", "-n", "api", "-t", "C,,", "-i", ca_path]):
        subprocess.run(["certutil", "-d", f"sql:{directory}", *arguments], check=True)


class ConsoleBrowser:
    def __init__(self, driver, uri):
        self.driver = driver
        self.uri = uri

    def get_texts(self, selector):
        return self.driver.execute_script(GET_TEXTS, selector)

    def wait_for_text(self, selector, text):
        wait_until(lambda: any(text in actual for actual in self.get_texts(selector)),
                   f"{text!r} in {selector}")

    def wait_for_texts(self, selector, texts):
        wait_until(lambda: self.get_texts(selector) == texts, f"{texts} in {selector}")

    def click_element(self, selector, text):
        wait_until(lambda: self.driver.execute_script(CLICK_ELEMENT, selector, text),
                   f"an enabled {selector} with the text {text!r}")

    def fill_fields(self, selector, **values):
        for name, value in values.items():
            field = self.driver.find_element(By.CSS_SELECTOR, f"{selector} [name={name}]")
            if field.tag_name == "select":
                Select(field).select_by_value(value)
                self.driver.execute_script(DISPATCH_INPUT_EVENT, field)
            elif value is True:
                field.click()
            else:
                field.clear()
                field.send_keys(value)

    def submit_token(self, token):
        self.wait_for_text("#login", "Log in")
        self.fill_fields("#login", token=token)
        self.click_element("#login button", "Log in")

    def log_in(self, token):
        self.submit_token(token)
        self.wait_for_text("aside", "Log out")

    def open_page(self, path, title):
        self.driver.get(f"{self.uri}/#/{path}")
        self.wait_for_texts("#console h1", [title])

    def submit_dialog(self, **values):
        self.fill_fields("dialog[open]", **values)
        self.driver.find_element(By.CSS_SELECTOR, "dialog[open] button.primary").click()

    def wait_for_dialog_close(self):
        self.wait_for_texts("dialog form", [])

    def run_action(self, label, selector=".page-header", **values):
        """Clicks the button `label` inside `selector`, and completes its dialog with `values`."""
        self.click_element(f"{selector} button", label)
        self.submit_dialog(**values)
        self.wait_for_dialog_close()

    def list_script_errors(self):
        """Returns exceptions and violations of the Content-Security-Policy."""
        return [entry["message"] for entry in self.driver.get_log("browser")
                if entry["level"] == "SEVERE" and entry["source"] != "network"]


@contextlib.contextmanager
def open_console(cluster):
    """Yields a browser that shows the login page. On exit, requires that no script has failed."""
    [node] = cluster.get_nodes("api")
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for option in CHROMIUM_OPTIONS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(option)
    home_directory = cluster.directory.with_name("browser")
    trust_authority(home_directory, node.ca_path)
    service = Service(shutil.which("chromedriver"), env=os.environ | {"HOME": str(home_directory)})
    with webdriver.Chrome(service=service, options=options) as driver:
        browser = ConsoleBrowser(driver, node.api_uri)
        driver.get(node.api_uri)
        try:
            yield browser
        finally:
            # pytest shows this output only for a failed test.
            script_errors = browser.list_script_errors()
            print(*browser.get_texts("body"), *script_errors, sep="\n")
        assert script_errors == []
