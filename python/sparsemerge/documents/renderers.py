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
# Without space for its temporary files, LibreOffice writes a document that lacks the text, and reports success.
MINIMUM_FREE_BYTES, MAXIMUM_FREE_BYTES, EXPANSION_FACTOR = 8 << 20, 256 << 20, 20
INTACT_DOCUMENT = rb"{\rtf1 Text}"
# The first copies its standard input, which closes when the parent exits, and then kills its process group. The second
# reads that copy, and deletes the paths in it.
SUPERVISOR_SCRIPT, CLEANUP_SCRIPT = "trap '' HUP INT TERM; cat; kill -9 0", "trap '' HUP INT TERM; xargs -0 rm -rf --"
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
    "--window-size=1280,900",
    "--blink-settings=minimumLogicalFontSize=0",  # Tiny text is not enlarged to 6 pixels.
    "--no-pdf-header-footer",
]


class RendererError(Exception):
    """A renderer is not installed, has failed or has exceeded TIMEOUT_SECONDS. The file itself may be intact."""


class _Workspace:
    """A temporary directory and a process group. Both are removed by `close`, or when this process is killed."""

    def __init__(self) -> None:
        pipe, null = subprocess.PIPE, subprocess.DEVNULL
        self._cleaner = subprocess.Popen(["sh", "-c", CLEANUP_SCRIPT], stdin=pipe, stdout=null, process_group=0)
        assert self._cleaner.stdin
        with self._cleaner.stdin as output:
            self._leader = subprocess.Popen(["sh", "-c", SUPERVISOR_SCRIPT], stdin=pipe, stdout=output, process_group=0)
        self._processes: list[subprocess.Popen[bytes]] = []
        self.directory = Path(tempfile.mkdtemp(prefix="sparsemerge-")).absolute()
        self.schedule_deletion(str(self.directory))

    def schedule_deletion(self, path: str) -> None:
        assert self._leader.stdin
        os.write(self._leader.stdin.fileno(), os.fsencode(f"{path}\0"))

    def start_process(self, command: list[str]) -> subprocess.Popen[bytes]:
        """Starts `command` in the process group, with its temporary files in `directory`."""
        environment, null = os.environ | {"TMPDIR": str(self.directory)}, subprocess.DEVNULL
        process = subprocess.Popen(
            command,
            cwd=self.directory,
            env=environment,
            stdin=null,
            stdout=null,
            stderr=null,
            process_group=self._leader.pid,
        )
        self._processes.append(process)
        return process

    def run_renderer(self, command: list[str], output_name: str) -> bytes | None:
        """Returns the content of the file `output_name`, or None if `command` succeeds without creating it."""
        try:
            status = self.start_process(command).wait(TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            raise RendererError(f"{command[0]} did not finish within {TIMEOUT_SECONDS} s") from None
        if status:
            raise RendererError(f"{command[0]} cannot convert it: exit status {status}")
        return path.read_bytes() if (path := self.directory / output_name).exists() else None

    def close(self) -> None:
        assert self._leader.stdin
        # Neither the end of the input, which a forked process may have inherited, nor the leader is needed for this.
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.killpg(self._leader.pid, signal.SIGKILL)
        self._leader.stdin.close()
        for process in (self._leader, *self._processes, self._cleaner):
            process.wait()
        shutil.rmtree(self.directory, ignore_errors=True)


class _LibreOfficeServer:
    """A running LibreOffice. A command with the same profile passes its work to it, which saves a second of startup.

    If it has exited, that command starts another one. The profile must therefore outlive every such command.
    """

    def __init__(self, program: str) -> None:
        self._workspace = _Workspace()
        directory = self._workspace.directory
        self.command = [program, f"-env:UserInstallation={directory.as_uri()}", "--headless", "--norestore"]
        self.conversion_count = 0
        items = "".join(
            f'<item oor:path="/org.openoffice.{path}"><prop oor:name="{name}"><value>{value}</value></prop></item>'
            for path, settings in LIBREOFFICE_SETTINGS.items()
            for name, value in settings.items()
        )
        (directory / "user").mkdir()
        settings = f'<oor:items xmlns:oor="http://openoffice.org/2001/registry">{items}</oor:items>'
        self._settings_path = directory / "user" / "registrymodifications.xcu"
        self._settings_path.write_text(settings)
        # LibreOffice exits when its last document closes. It is ready once it has locked this one.
        (directory / "idle.rtf").write_text(r"{\rtf1}")
        self._process = self._workspace.start_process([*self.command, "idle.rtf"])
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while self.is_usable() and not (directory / ".~lock.idle.rtf#").exists() and time.monotonic() < deadline:
            time.sleep(0.05)
        with contextlib.suppress(psutil.NoSuchProcess):  # Its socket is in /tmp regardless of TMPDIR.
            children = psutil.Process(self._process.pid).children(recursive=True)
            for path in {str(item.laddr) for child in children for item in child.net_connections("unix")}:
                if Path(path).name.startswith("OSL_PIPE"):
                    self._workspace.schedule_deletion(path)

    def is_usable(self) -> bool:
        """Reports whether it runs and has its settings, which a cleaner of temporary files may have deleted."""
        return self._process.poll() is None and self._settings_path.exists()

    def convert_document(self, content: bytes, output_format: str) -> bytes | None:
        """Returns None if there is no output."""
        with contextlib.closing(_Workspace()) as workspace:
            (workspace.directory / "document").write_bytes(content)
            command = [*self.command, "--convert-to", output_format, "document"]
            output_name = f"document.{output_format.partition(':')[0]}"
            return workspace.run_renderer(command, output_name) if self.is_usable() else None

    def stop_process(self) -> None:
        self._workspace.close()


# By process ID, so that each forked worker starts its own.
_servers: dict[int, _LibreOfficeServer] = {}


def convert_with_libreoffice(content: bytes, output_format: str, purpose: str) -> bytes:
    """Returns `content` in `output_format`, a value of --convert-to. `purpose` completes "LibreOffice is needed to"."""
    program = _find_program("soffice", f"LibreOffice is needed to {purpose}")
    required_bytes = min(MINIMUM_FREE_BYTES + EXPANSION_FACTOR * len(content), MAXIMUM_FREE_BYTES)
    if shutil.disk_usage(directory := tempfile.gettempdir()).free < required_bytes:
        raise RendererError(f"LibreOffice needs {required_bytes >> 20} MiB of free space in {directory}; set TMPDIR")
    if (server := _servers.pop(os.getpid(), None)) and not server.is_usable():
        server.stop_process()
        server = None
    server = server or _LibreOfficeServer(program)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(server.stop_process)  # After an error, it may have crashed or still be busy.
        if (result := server.convert_document(content, output_format)) is None:
            # LibreOffice does not report whether the cause is the file.
            if server.convert_document(INTACT_DOCUMENT, output_format) is None:
                raise RendererError(f"{program} converts no file: LibreOffice has exited or is broken")
            if (result := server.convert_document(content, output_format)) is None:
                if server.is_usable():
                    raise ValueError(f"{program} cannot convert it: it has a password or is damaged")
                raise RendererError(f"{program} cannot convert it: LibreOffice has exited")
        server.conversion_count += 1
        if server.conversion_count < CONVERSIONS_PER_SERVER:
            cleanup.pop_all()
            _servers[os.getpid()] = server
        return result


def print_with_chromium(markup: str) -> bytes:
    """Returns an HTML page as PDF. The caller must disable the page's own scripts."""
    program = _find_program("chromium", "Chromium is needed to lay out its styles")
    flags = CHROMIUM_FLAGS + ["--no-sandbox"] * (os.geteuid() == 0)  # The sandbox does not start as root.
    with contextlib.closing(_Workspace()) as workspace:
        source = workspace.directory / "document.html"
        source.write_text(markup, encoding="utf-8-sig")  # The byte order mark overrides a declared encoding.
        flags += [f"--user-data-dir={workspace.directory}", f"--print-to-pdf={source.with_suffix('.pdf')}"]
        if (result := workspace.run_renderer([program, *flags, source.as_uri()], "document.pdf")) is None:
            raise RendererError(f"{program} cannot print it: its renderer has crashed or was killed")
        return result


def _find_program(name: str, requirement: str) -> str:
    if not (path := shutil.which(name)):
        raise RendererError(f"{requirement}; install it so that {name} is on PATH, or save the file as PDF")
    return path
