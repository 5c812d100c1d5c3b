#include "map/sole_writers.hpp"

#include <vector>

#include "base/test_hooks.hpp"

namespace symblock {

void merge_sole_writer_requests(SoleWriterRequests& merged_requests,
                                const SoleWriterRequests& requests) {
  for (const auto& [volume_id, session_id] : requests) {
    SessionId& merged_id = merged_requests.try_emplace(volume_id, session_id).first->second;
    if (merged_id != session_id) merged_id = 0;
  }
}

void change_sole_writers(MapEditor& editor, const SoleWriterRequests& requests) {
  const ClusterMap& map = editor.get_map();
  for (const auto& [volume_id, session_id] : requests) {
    const Volume* current = map.find_volume(volume_id);
    if (current == nullptr || current->sole_writer_id == session_id ||
        current->is_sole_writer_revoked) {
      continue;
    }
    Volume volume = *current;
    volume.is_sole_writer_revoked = volume.sole_writer_id != 0;
    if (!volume.is_sole_writer_revoked) volume.sole_writer_id = session_id;
    volume.sole_writer_version = map.version;
    record_probe(volume.is_sole_writer_revoked ? "map.sole_writer_revoked" : "map.sole_writer_set");
    editor.put_volume(volume);
  }
}

void remove_revoked_sole_writers(MapEditor& editor, MapVersion adopted_version) {
  std::vector<Volume> volumes;
  for (const auto& [id, volume] : *editor.get_map().volumes) {
    if (volume.is_sole_writer_revoked && volume.sole_writer_version <= adopted_version) {
      volumes.push_back(volume);
    }
  }
  for (Volume& volume : volumes) {
    record_probe("map.sole_writer_removed");
    volume.sole_writer_id = 0;
    volume.is_sole_writer_revoked = false;
    editor.put_volume(volume);
  }
}

}  // namespace symblock
