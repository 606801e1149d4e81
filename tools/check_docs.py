"""Checks that each relative link in a Markdown file, and each path of a Markdown file that another
tracked file cites, has a target."""

import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path

from markdown_it import MarkdownIt
from markdown_it.token import Token

REPOSITORY = Path(__file__).resolve().parent.parent
CITED_PAGE_PATTERN = r"\b(docs|journal)/[a-z0-9/.-]+\.md\b"


def run_git(*arguments: str) -> list[str]:
    return subprocess.check_output(["git", *arguments], cwd=REPOSITORY, text=True).splitlines()


@cache
def parse_page(path: Path) -> list[Token]:
    return MarkdownIt().enable("table").parse(path.read_text())


def build_anchor(heading: str) -> str:
    """Returns the anchor that GitHub gives to `heading`.

    >>> build_anchor("2. What a phone can't do")
    '2-what-a-phone-cant-do'
    """
    return re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")


def list_anchors(path: Path) -> list[str]:
    tokens = parse_page(path)
    anchor_counts = Counter(
        build_anchor("".join(child.content for child in tokens[index + 1].children or []))
        for index, token in enumerate(tokens)
        if token.type == "heading_open"
    )
    return [
        f"{anchor}-{index}" if index else anchor
        for anchor, count in anchor_counts.items()
        for index in range(count)
    ]


def find_broken_links(path: Path) -> Iterator[str]:
    for token in parse_page(path):
        for child in token.children or []:
            link = str(child.attrs.get("href") or child.attrs.get("src") or "")
            if not link or "://" in link:
                continue
            relative_path, _, anchor = link.partition("#")
            target_path = (path.parent / relative_path).resolve() if relative_path else path
            if not target_path.exists():
                yield f"{path.relative_to(REPOSITORY)}: the target of {link} does not exist"
            elif anchor and anchor not in list_anchors(target_path):
                yield f"{path.relative_to(REPOSITORY)}: no heading has the anchor of {link}"


def find_broken_citations() -> Iterator[str]:
    for line in run_git("grep", "--only-matching", "-I", "-E", CITED_PAGE_PATTERN):
        citing_path, cited_path = line.split(":")
        if not (REPOSITORY / cited_path).exists():
            yield f"{citing_path}: {cited_path} does not exist"


def main() -> None:
    errors = list(find_broken_citations())
    for name in run_git("ls-files", "*.md"):
        errors += find_broken_links(REPOSITORY / name)
    sys.exit("\n".join(errors) or None)


if __name__ == "__main__":
    main()
