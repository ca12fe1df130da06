"""Runs LibreOffice and Chromium, which are optional. Each run has a new profile without network access or macros."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

TIMEOUT_SECONDS = 300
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
    "--no-pdf-header-footer",
]


class RendererError(Exception):
    """A renderer is not installed, has failed or has exceeded TIMEOUT_SECONDS."""


def convert_with_libreoffice(content: bytes, output_format: str, purpose: str) -> bytes:
    """Returns `content` in `output_format`, a value of --convert-to. `purpose` completes "LibreOffice is needed to"."""
    program = _find_program("soffice", f"LibreOffice is needed to {purpose}")
    items = "".join(
        f'<item oor:path="/org.openoffice.{path}"><prop oor:name="{name}"><value>{value}</value></prop></item>'
        for path, settings in LIBREOFFICE_SETTINGS.items()
        for name, value in settings.items()
    )
    with tempfile.TemporaryDirectory(prefix="sparsemerge-") as directory:
        Path(directory, "user").mkdir()
        settings = f'<oor:items xmlns:oor="http://openoffice.org/2001/registry">{items}</oor:items>'
        Path(directory, "user", "registrymodifications.xcu").write_text(settings)
        Path(directory, "document").write_bytes(content)
        profile = f"-env:UserInstallation={Path(directory).as_uri()}"
        command = [program, profile, "--headless", "--convert-to", output_format, "document"]
        return _run_renderer(command, Path(directory, f"document.{output_format.partition(':')[0]}"))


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


def _run_renderer(command: list[str], output_path: Path) -> bytes:
    """Both programs start child processes and write temporary files, none of which may outlive the call."""
    directory = output_path.parent
    environment = os.environ | {"TMPDIR": str(directory)}
    null = subprocess.DEVNULL
    with subprocess.Popen(
        command, cwd=directory, env=environment, stdin=null, stdout=null, stderr=null, process_group=0
    ) as process:
        try:
            process.wait(TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            raise RendererError(f"{command[0]} did not finish within {TIMEOUT_SECONDS} s") from None
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    if process.returncode or not output_path.exists():
        raise RendererError(f"{command[0]} exited with {process.returncode} and no result; it may be damaged or locked")
    return output_path.read_bytes()
