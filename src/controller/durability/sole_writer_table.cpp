#include "controller/durability/sole_writer_table.hpp"

#include <algorithm>

#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"

namespace symblock {

void SoleWriterTable::record_write(const RequestRouter::VolumeEntry& volume,
                                   SessionId session_id) const {
  volume.session_writes.record_write(session_id, context_.reactor.get_time().count());
}

bool SoleWriterTable::has_other_writer(VolumeId volume_id, SessionId session_id) const {
  const auto* volume = context_.router.find_volume(volume_id);
  const Timestamp start_time = std::max(
      context_.reactor.get_time() - context_.options.min_sole_writer_duration, Timestamp::zero());
  return volume != nullptr &&
         volume->session_writes.has_other_writer_after(session_id, start_time.count());
}

void SoleWriterTable::handle_map(const ClusterMap* previous) {
  const auto update_volume = [this](VolumeId id, const Volume* volume) {
    if (volume != nullptr && volume->sole_writer_id != 0) {
      sole_writers_[id] = volume->sole_writer_id;
    } else {
      sole_writers_.erase(id);
    }
  };
  context_.get_map().volumes->for_each_change(find_table(previous, &ClusterMap::volumes),
                                              update_volume);
}

void SoleWriterTable::handle_tick() {
  std::erase_if(requests_, [this](const auto& request) {
    const Volume* volume = context_.get_map().find_volume(request.first);
    return volume == nullptr || volume->sole_writer_id == request.second ||
           volume->is_sole_writer_revoked;
  });
  if (requests_.empty()) return;
  context_.control.request_sole_writers(requests_);
  std::erase_if(requests_, [](const auto& request) { return request.second != 0; });
}

}  // namespace symblock
