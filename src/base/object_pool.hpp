#pragma once

#include <deque>
#include <vector>

namespace symblock {

// Recycles objects, so that a steady load allocates nothing. Objects have stable addresses and keep
// their state, including the capacity of their containers, between uses.
template <typename Object>
class ObjectPool {
 public:
  Object& acquire() {
    if (free_objects_.empty()) return objects_.emplace_back();
    Object* object = free_objects_.back();
    free_objects_.pop_back();
    return *object;
  }

  void release(Object& object) { free_objects_.push_back(&object); }
  // Includes the released ones.
  [[nodiscard]] std::deque<Object>& get_objects() { return objects_; }

 private:
  std::deque<Object> objects_;
  std::vector<Object*> free_objects_;
};

}  // namespace symblock
