"""Shares each host's result files with the other hosts, over read-only HTTP without authentication."""

import functools
import http.server
import os
import shutil
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

PORT = 9900


class ResultServer(http.server.ThreadingHTTPServer):
    request_queue_size = 1024


def serve_directory(directory):
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=directory)
    ResultServer(("", PORT), handler).serve_forever()


def publish_text(file, text):
    """Writes atomically, because other hosts poll for the file."""
    temporary_file = file.with_name(file.name + ".tmp")
    temporary_file.write_text(text)
    os.replace(temporary_file, file)


def retry_call(function, description, timeout_seconds):
    """Returns the first result of function that is not an OSError."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            return function()
        except OSError as error:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{description} failed for {timeout_seconds} s: {error}") from error
            time.sleep(0.5)


def download_file(host, name, directory, timeout_seconds=600):
    """Waits until host has published the file name, and returns its copy in directory."""

    def copy_file():
        with urllib.request.urlopen(f"http://{host}:{PORT}/{name}", timeout=10) as response:
            with open(directory / name, "wb") as output:
                shutil.copyfileobj(response, output, 1 << 20)
        return directory / name

    directory.mkdir(parents=True, exist_ok=True)
    return retry_call(copy_file, f"downloading {name} from {host}", timeout_seconds)


def download_available_files(sources, directory, timeout_seconds):
    """Like download_files, but reports and omits a file that does not arrive, because a large cluster loses hosts."""
    with ThreadPoolExecutor(32) as executor:
        downloads = [executor.submit(download_file, *source, directory, timeout_seconds) for source in sources]
    for download in downloads:
        if download.exception():
            print(download.exception(), file=sys.stderr)
    return [download.result() for download in downloads if not download.exception()]


def download_files(sources, directory, timeout_seconds=600):
    """Downloads each (host, name) of sources, and returns the copies in the same order."""
    with ThreadPoolExecutor(32) as executor:
        return list(executor.map(lambda source: download_file(*source, directory, timeout_seconds), sources))
