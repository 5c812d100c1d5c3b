"""The check of the Markdown links that `make lint` runs."""

import pytest

from check_links import list_violations

TARGET_PAGE = "# The `[[nbd_client]]` table, in 0.4.0\n\n## Steps\n\n## Steps\n\n```\n# Code\n```\n"


def write_pages(directory, index_text):
    (directory / "docs").mkdir()
    (directory / "docs" / "page.md").write_text(TARGET_PAGE)
    (directory / "docs" / "README.md").write_text(f"# Index\n\n{index_text}\n")


@pytest.mark.parametrize("text", [
    "[a](page.md) and [b](#index)",
    "[a](page.md#the-nbd_client-table-in-040)",
    "[a](../docs/page.md#steps-1)",
    "[a](page.md), [b](https://example.org/absent.md) and `[c](absent.md)`",
])
def test_valid_links_pass(tmp_path, text):
    write_pages(tmp_path, text)
    assert list_violations(tmp_path) == []


@pytest.mark.parametrize("text, expected", [
    ("[a](page.md) ![b](absent.svg)", "absent.svg: no such file"),
    ("| A |\n|---|\n| [a](page.md#steps-2) |", "page.md#steps-2: no such heading"),
    ("[a](page.md#code)", "page.md#code: no such heading"),
    ("page.md", "no link to page.md"),
])
def test_a_broken_link_or_an_unlisted_page_is_reported(tmp_path, text, expected):
    write_pages(tmp_path, text)
    assert list_violations(tmp_path) == [f"docs/README.md: {expected}"]
