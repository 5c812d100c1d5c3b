"""Fails if a Markdown link has no target, or if a directory's README.md omits one of its pages."""

import argparse
import dataclasses
import re
import sys
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt

# Each has a README.md that links to all of its pages.
INDEXED_DIRECTORIES = ["docs", "journal"]
URL_ATTRIBUTES = {"link_open": "href", "image": "src"}


@dataclasses.dataclass(frozen=True)
class Link:
    url: str
    target_path: Path
    anchor: str


@dataclasses.dataclass
class Page:
    anchors: set[str] = dataclasses.field(default_factory=set)
    local_links: list[Link] = dataclasses.field(default_factory=list)

    def add_heading(self, title: str) -> None:
        """Derives the anchor as GitHub does, which numbers repeated titles from 1."""
        anchor = base = re.sub(r"[^\w\- ]", "", title.lower()).replace(" ", "-")
        repetition_count = 0
        while anchor in self.anchors:
            repetition_count += 1
            anchor = f"{base}-{repetition_count}"
        self.anchors.add(anchor)


def parse_page(path: Path) -> Page:
    page = Page()
    tokens = MarkdownIt().enable("table").parse(path.read_text(encoding="utf-8"))
    for previous, token in zip(tokens, tokens[1:]):
        children = token.children or []
        if previous.type == "heading_open":
            page.add_heading("".join(child.content for child in children))
        for child in children:
            if child.type not in URL_ATTRIBUTES:
                continue
            url = str(child.attrs[URL_ATTRIBUTES[child.type]])
            parts = urlsplit(url)
            if not parts.scheme:
                target_path = path.parent / unquote(parts.path) if parts.path else path
                page.local_links.append(Link(url, target_path.resolve(), unquote(parts.fragment)))
    return page


def list_violations(project_directory: Path) -> list[str]:
    root = project_directory.resolve()
    directories = [root / name for name in INDEXED_DIRECTORIES]
    pages = {path: parse_page(path)
             for directory in [root, *directories] for path in sorted(directory.glob("*.md"))}
    violations = []
    for path, page in pages.items():
        for link in page.local_links:
            target = pages.get(link.target_path)
            if not link.target_path.exists():
                violations.append(f"{path.relative_to(root)}: {link.url}: no such file")
            elif link.anchor and target and link.anchor not in target.anchors:
                violations.append(f"{path.relative_to(root)}: {link.url}: no such heading")
    for directory in directories:
        index_path = directory / "README.md"
        listed_paths = {link.target_path for link in pages.get(index_path, Page()).local_links}
        violations += [f"{index_path.relative_to(root)}: no link to {path.name}" for path in pages
                       if path.parent == directory and path not in listed_paths | {index_path}]
    return violations


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("project_directory", type=Path)
    project_directory = parser.parse_args().project_directory
    if not project_directory.is_dir():
        parser.error(f"{project_directory} is not a directory")
    violations = list_violations(project_directory)
    for violation in violations:
        print(violation)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
