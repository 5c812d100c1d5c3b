#include "controller/home/home_context.hpp"

#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"

namespace symblock {

HomeContext::HomeContext(ShardContext& shard_context, CachedSlice& cached_slice)
    : shard(shard_context),
      cache(cached_slice),
      slice(shard.get_map().get_slice(cache.get_first_key())) {}

const BaseSlice& HomeContext::get_base_slice() const {
  return shard.get_map().get_base_slice(slice.first_key);
}

SliceHome& HomeContext::get_home() {
  // NOLINTNEXTLINE(*-static-cast-downcast): only a SliceHome can construct this class.
  return static_cast<SliceHome&>(*this);
}

void HomeContext::report_step(SliceStep step) const {
  shard.control.report_slices({{step, slice.first_key, slice.epoch}});
}

void HomeContext::schedule_run() {
  if (!std::exchange(is_scheduled_, true)) shard.runnable_homes.emplace_back(&get_home());
}

void HomeContext::block_on_space() {
  if (!std::exchange(is_blocked_, true)) shard.blocked_homes.emplace_back(&get_home());
}

}  // namespace symblock
