"""Debian's Chromium on the page. PERCH_SCREENSHOTS=FOLDER keeps pictures of what the tests saw."""

import contextlib
import os
import subprocess
import tempfile
import time
from urllib.parse import urlsplit

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By


class Page:
    def __init__(self, driver, origin):
        self.driver, self.origin = driver, origin

    def go(self, path):
        self.driver.get(f"{self.origin}/#{path}")

    def texts(self, selector):
        return self.driver.execute_script("return [...document.querySelectorAll(arguments[0])].map((each) => each.innerText)", selector)

    def sees(self, text, selector="body"):
        deadline = time.monotonic() + 60
        while not any(text in each for each in self.texts(selector)):
            assert time.monotonic() < deadline, f"no {text!r} in {selector}: {self.texts('body')}"
            time.sleep(0.02)

    def find(self, selector):
        self.sees("", selector)
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def type(self, name, text):
        self.find(f"input[name={name}]").clear()
        self.find(f"input[name={name}]").send_keys(text + "\n")

    def sign_out(self):
        self.driver.get(self.origin + "/icon.svg")
        self.driver.execute_script("sessionStorage.clear()")
        self.go("/")

    def sign_in(self, fleet_file):
        self.find("#fleet-file").send_keys(str(fleet_file))
        self.sees("Sign out")
        self.driver.execute_script("performance.setResourceTimingBufferSize(1e6)")  # for requests()

    def picture(self, name):
        if folder := os.environ.get("PERCH_SCREENSHOTS"):
            self.driver.save_screenshot(f"{folder}/{name}.png")

    def requests(self):
        return self.driver.execute_script("return performance.getEntriesByType('resource').map((each) => each.name)")

    def faults(self):
        """Exceptions, and whatever the page tried to load against its policy."""
        return [entry for entry in self.driver.get_log("browser") if entry["level"] == "SEVERE" and entry["source"] != "network"]


def trust(home, sites):
    """As docs/web.md tells a user to."""
    os.makedirs(f"{home}/.pki/nssdb")
    certutil = ["certutil", "-d", f"sql:{home}/.pki/nssdb"]
    subprocess.run([*certutil, "-N", "--empty-password"], check=True)
    for site in sites:
        subprocess.run([*certutil, "-A", "-t", "C,,", "-n", site.name], input=site.ca, text=True, check=True)


@contextlib.contextmanager
def open_page(origin, sites):
    controllers = "".join(f", EXCLUDE {urlsplit(url).hostname}" for site in sites for url in site.urls)
    options = webdriver.ChromeOptions()
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    for argument in ["--headless", "--no-sandbox", "--disable-dev-shm-usage", "--window-size=1400,1150", "--no-proxy-server",
                     "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*" + controllers]:
        options.add_argument(argument)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as home:
        trust(home, sites)
        service = Service("/usr/bin/chromedriver", env=os.environ | {"HOME": home})
        with webdriver.Chrome(options=options, service=service) as driver:
            yield Page(driver, origin)
