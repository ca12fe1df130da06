"""Runs LibreOffice and Chromium, which are optional. Each has a temporary profile without network access or macros."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import psutil

START_TIMEOUT_SECONDS, TIMEOUT_SECONDS = 30, 300
# A restart of LibreOffice releases the memory that it leaks.
CONVERSIONS_PER_SERVER = 100
# Runs a program until the standard input closes, as it does when the parent exits. It then deletes the directory $0,
# and the socket that the input names.
SUPERVISOR_SCRIPT = '("$@"; rm -rf "$0") & read -r socket; rm -rf "$0"; rm -f "$socket"; kill -9 0'
LIBREOFFICE_SETTINGS = {
    "Office.Common/Security/Scripting": {
        "DisableMacrosExecution": "true",
        "DisableActiveContent": "true",
        "BlockUntrustedRefererLinks": "true",
    },
    # Some import filters load links despite the setting above. With a malformed proxy name, each request fails at once.
    "Inet/Settings": {
        "ooInetProxyType": "2",
        **{f"ooInet{scheme}ProxyName": "disabled://" for scheme in ("HTTP", "HTTPS", "FTP")},
        **{f"ooInet{scheme}ProxyPort": "1" for scheme in ("HTTP", "HTTPS", "FTP")},
    },
    # Otherwise content controls become form fields.
    "Office.Common/Filter/PDF/Export": {"ExportFormFields": "false"},
}
CHROMIUM_FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-extensions",
    "--disable-background-networking",
    "--disable-component-update",
    "--no-first-run",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND",  # It also applies to IP addresses.
    "--allow-file-access-from-files",  # print_layout.js reads the rules of local style sheets.
    "--window-size=1280,900",
    "--blink-settings=minimumLogicalFontSize=0",  # Tiny text is not enlarged to 6 pixels.
    "--no-pdf-header-footer",
]


class RendererError(Exception):
    """A renderer is not installed, has failed or has exceeded TIMEOUT_SECONDS."""


class _LibreOfficeServer:
    """A running LibreOffice. A command with the same profile passes its work to it, which saves a second of startup."""

    def __init__(self, program: str) -> None:
        directory = Path(tempfile.mkdtemp(prefix="sparsemerge-"))
        self.command = [program, f"-env:UserInstallation={directory.as_uri()}", "--headless", "--norestore"]
        self.conversion_count = 0
        items = "".join(
            f'<item oor:path="/org.openoffice.{path}"><prop oor:name="{name}"><value>{value}</value></prop></item>'
            for path, settings in LIBREOFFICE_SETTINGS.items()
            for name, value in settings.items()
        )
        (directory / "user").mkdir()
        settings = f'<oor:items xmlns:oor="http://openoffice.org/2001/registry">{items}</oor:items>'
        (directory / "user" / "registrymodifications.xcu").write_text(settings)
        # LibreOffice exits when its last document closes. It is ready once it has locked this one.
        (directory / "idle.rtf").write_text(r"{\rtf1}")
        self._process = _start_process(
            ["sh", "-c", SUPERVISOR_SCRIPT, str(directory), *self.command, "idle.rtf"], directory
        )
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while directory.exists() and not (directory / ".~lock.idle.rtf#").exists() and time.monotonic() < deadline:
            time.sleep(0.05)
        # Its socket is in /tmp regardless of TMPDIR.
        children = psutil.Process(self._process.pid).children(recursive=True)
        paths = [str(item.laddr) for child in children for item in child.net_connections("unix")]
        assert self._process.stdin
        os.write(self._process.stdin.fileno(), os.fsencode(next((path for path in paths if "OSL_PIPE" in path), "")))

    def stop_process(self) -> None:
        self._process.communicate()


# By process ID, so that each forked worker starts its own.
_servers: dict[int, _LibreOfficeServer] = {}


def convert_with_libreoffice(content: bytes, output_format: str, purpose: str) -> bytes:
    """Returns `content` in `output_format`, a value of --convert-to. `purpose` completes "LibreOffice is needed to"."""
    program = _find_program("soffice", f"LibreOffice is needed to {purpose}")
    server = _servers.pop(os.getpid(), None) or _LibreOfficeServer(program)
    with contextlib.ExitStack() as cleanup, tempfile.TemporaryDirectory(prefix="sparsemerge-") as directory:
        cleanup.callback(server.stop_process)  # After an error, it may have crashed or still be busy.
        Path(directory, "document").write_bytes(content)
        output_path = Path(directory, f"document.{output_format.partition(':')[0]}")
        result = _run_renderer([*server.command, "--convert-to", output_format, "document"], output_path)
        server.conversion_count += 1
        if server.conversion_count < CONVERSIONS_PER_SERVER:
            cleanup.pop_all()
            _servers[os.getpid()] = server
        return result


def print_with_chromium(markup: str) -> bytes:
    """Returns an HTML page as PDF. The caller must disable the page's own scripts."""
    program = _find_program("chromium", "Chromium is needed to lay out its styles")
    flags = CHROMIUM_FLAGS + ["--no-sandbox"] * (os.geteuid() == 0)  # The sandbox does not start as root.
    with tempfile.TemporaryDirectory(prefix="sparsemerge-") as directory:
        source, output_path = Path(directory, "document.html"), Path(directory, "document.pdf")
        source.write_text(markup, encoding="utf-8-sig")  # The byte order mark overrides a declared encoding.
        command = [program, *flags, f"--user-data-dir={directory}", f"--print-to-pdf={output_path}", source.as_uri()]
        return _run_renderer(command, output_path)


def _find_program(name: str, requirement: str) -> str:
    if not (path := shutil.which(name)):
        raise RendererError(f"{requirement}; install it so that {name} is on PATH, or save the file as PDF")
    return path


def _start_process(command: list[str], directory: Path) -> subprocess.Popen[bytes]:
    """Starts a new process group whose temporary files are in `directory`."""
    environment, null = os.environ | {"TMPDIR": str(directory)}, subprocess.DEVNULL
    return subprocess.Popen(
        command, cwd=directory, env=environment, stdin=subprocess.PIPE, stdout=null, stderr=null, process_group=0
    )


def _run_renderer(command: list[str], output_path: Path) -> bytes:
    """Returns the content of `output_path`. No child process of `command` outlives the call."""
    with _start_process(command, output_path.parent) as process:
        try:
            process.wait(TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            raise RendererError(f"{command[0]} did not finish within {TIMEOUT_SECONDS} s") from None
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    if process.returncode or not output_path.exists():
        detail = f"exit status {process.returncode}" if process.returncode else "it has a password or is damaged"
        raise RendererError(f"{command[0]} cannot convert it: {detail}")
    return output_path.read_bytes()
