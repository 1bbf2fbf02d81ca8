"""Compiles each module that has a .pxd file beside it, and two small C modules for Linux.

Without a C compiler the package installs all the same, and runs its Python sources.
"""

import os
import runpy
import subprocess
import sys
from hashlib import sha256
from pathlib import Path

import Cython
from Cython.Build.Dependencies import DependencyTree
from Cython.Compiler.Main import Context
from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

LOADER = runpy.run_path("src/lanternfish/compiled.py")
C_MODULES = "_batches", "_free_list"
PACKAGE = "lanternfish._compiled"
# Only the .pxd files give C types, so that an annotation never changes what a module does.
DIRECTIVES = "language_level=3,nonecheck=True,annotation_typing=False,auto_pickle=False"
# Fused multiplication would round differently from the interpreter.
GCC_FLAGS = ["-O2", "-g0", "-fwrapv", "-ffp-contract=off"]


class CythonModule(Extension):
    """A module of Python, which is compiled by way of a C file in build/cython."""

    def __init__(self, root: str, types: Path) -> None:
        self.stem = types.with_suffix("")
        self.module = ".".join(self.stem.relative_to(root).parts)
        place = Path(os.path.relpath(self.stem, "src")).as_posix()
        self.index_line = f"{self.module} {LOADER['checksum_source'](self.stem)} {place}\n"
        flags = [] if sys.platform == "win32" else GCC_FLAGS
        source = f"build/cython/{self.module}.c"
        super().__init__(f"{PACKAGE}.{self.module}", [source], extra_compile_args=flags, optional=True)

    def translate(self) -> None:
        """Writes the C file, unless it was made from the same inputs."""
        source, output = f"{self.stem}.py", Path(self.sources[0])
        inputs = DependencyTree(Context(["src", "."], {}), quiet=True).all_dependencies(source)
        digest = sha256(b"".join(Path(path).read_bytes() for path in ("setup.py", *sorted(inputs))))
        mark = f"/* {Cython.__version__} {digest.hexdigest()} */\n".encode()
        if not (output.exists() and output.read_bytes().endswith(mark)):
            output.parent.mkdir(parents=True, exist_ok=True)
            options = "-X", DIRECTIVES, "-I", "src", "-I", ".", "-o", output
            subprocess.run([sys.executable, "-m", "cython", *options, source], check=True)
            output.write_bytes(output.read_bytes() + mark)


def find_modules(root: str, package: str) -> list[CythonModule]:
    return [CythonModule(root, types) for types in sorted(Path(root, package).rglob("*.pxd"))]


class BuildModules(build_ext):
    """Builds on every core, and lists the Cython modules for lanternfish/compiled.py if all were built."""

    def finalize_options(self) -> None:
        if self.inplace:  # The lab is not installed, so only a checkout compiles it.
            self.distribution.ext_modules += find_modules(".", "lab")
        super().finalize_options()
        self.parallel = self.parallel or True
        self.built: list[Extension] = []

    def get_source_files(self) -> list[str]:
        return []  # MANIFEST.in names the sources, which leaves the generated ones out of the archive.

    def run(self) -> None:
        modules = [each for each in self.extensions if isinstance(each, CythonModule)]
        index = Path(self.get_ext_fullpath(f"{PACKAGE}.index")).with_name(LOADER["INDEX_NAME"])
        index.unlink(missing_ok=True)
        for module in modules:
            Path(self.get_ext_fullpath(module.name)).parent.mkdir(parents=True, exist_ok=True)
        super().run()
        if modules and all(module in self.built for module in modules):
            index.write_text("".join(module.index_line for module in modules), "utf-8")

    def build_extension(self, extension: Extension) -> None:
        if isinstance(extension, CythonModule):
            extension.translate()
        super().build_extension(extension)
        self.built.append(extension)


def list_extensions() -> list[Extension]:
    # LANTERNFISH_PURE builds a wheel that installs on any system. It is off because compiled modules save
    # processor time (journal/compiled-modules.md). `make dist` turns it on for one of a release's wheels.
    if os.environ.get("LANTERNFISH_PURE"):
        return []
    names = C_MODULES if sys.platform == "linux" else ()
    modules = [
        Extension(f"lanternfish.runtime.{name}", [f"src/lanternfish/runtime/{name}.c"], optional=True)
        for name in names
    ]
    return [*find_modules("src", "lanternfish"), *modules]


if __name__ == "__main__":
    setup(ext_modules=list_extensions(), cmdclass={"build_ext": BuildModules})
