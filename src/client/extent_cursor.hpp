// Lets a long trim or query skip the extents that hold no data.
#pragma once

#include "client/operation.hpp"
#include "wire/extent_list.hpp"

namespace symblock {

class ExtentCursor {
 public:
  enum class Step : uint8_t { kIssueOperation, kListExtents, kWait };

  // Advances `request` past the extents that are known to be empty, and returns what it needs next.
  Step advance_request(BlockRequest& request);
  // Makes `operation` the kListExtents that the step of that name needs.
  void plan_listing(BlockRequest& request, ClientOperation& operation);
  void handle_listing(const std::byte* payload);

 private:
  static constexpr uint64_t kGrowthFactor = 4;

  ExtentList extents_;
  // The extent count of the next listing. It follows the density, because shards scan all of it.
  uint64_t window_ = kGrowthFactor * (ExtentList::kMaxSize + 2);
  bool is_listing_ = false;
};

}  // namespace symblock
