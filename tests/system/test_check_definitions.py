"""The linter for the one-definition rule."""

from pathlib import Path

import pytest

from check_definitions import find_clashes, list_definitions


def test_the_product_defines_each_name_once():
    tags = list_definitions([str(Path(__file__).parents[2] / name) for name in ("src", "tools")])
    assert "ClientOptions" in [tag["name"] for tag in tags]
    assert find_clashes(tags) == {}


@pytest.mark.parametrize("first_source, second_source, expected_names", [
    ("struct A { int x; };", "class A { long y; };", ["n::A"]),
    ("enum class A { kX };", "enum class A { kY };", ["n::A"]),
    ("template <class T> struct A {};", "template <class T> struct A { T x; };", ["n::A"]),
    ("inline int f(int x = 1) { return 1; }", "int f(int y) { return 2; }", ["n::f(int)"]),
    ("inline constexpr int kA = 1;", "inline constexpr int kA = 2;", ["n::kA"]),
    ("struct A {};", "struct A;", []),
    ("struct A {};", "namespace { struct A {}; }", []),
    ("struct A {};", "namespace m { struct A {}; }", []),
    ("template <class T> struct A {};", "template <> struct A<int> {};", []),
    ("int f(int x) { return 1; }", "int f(long x) { return 2; }", []),
    ("static int f() { return 1; }", "static int f() { return 2; }", []),
    ("constexpr int kA = 1;", "constexpr int kA = 2;", [])])
def test_only_clashes_are_reported(tmp_path, first_source, second_source, expected_names):
    (tmp_path / "first.hpp").write_text(f"namespace n {{\n{first_source}\n}}\n")
    (tmp_path / "second.cpp").write_text(f"namespace n {{\n{second_source}\n}}\n")
    assert list(find_clashes(list_definitions([str(tmp_path)]))) == expected_names
