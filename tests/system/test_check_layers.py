"""The lint check of the layers."""

import pytest

from check_layers import list_violations


@pytest.mark.parametrize("component, header, violation_count", [
    ("cache", "block/record.hpp", 0),
    ("cache", "cache/slot_arena.hpp", 0),
    ("cache", "wire/messenger.hpp", 1),
    ("pool", "control/control_loop.hpp", 1),
    ("config", "pool/pool_options.hpp", 1),
    ("config", "cache/cache_file.hpp", 1),
    ("base", "../map/cluster_map.hpp", 1),
    ("unlisted", "base/types.hpp", 1),
])
def test_only_lower_layers_may_be_included(tmp_path, component, header, violation_count):
    (tmp_path / component).mkdir()
    (tmp_path / component / "file.cpp").write_text(f'#include <sys/uio.h>\n#include "{header}"\n')
    assert len(list_violations(tmp_path)) == violation_count
