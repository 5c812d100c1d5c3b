#pragma once

#include <memory>

namespace symblock {

// A value that copies of this object share until one of them edits it. Any thread may read, copy
// and destroy them. To edit a copy of an object that other threads use, keep that object alive.
template <typename Value>
class CopyOnWrite {
 public:
  const Value& operator*() const { return *value_; }
  const Value* operator->() const { return value_.get(); }

  Value& edit_value() {
    if (value_.use_count() > 1) value_ = std::make_shared<Value>(*value_);
    return *value_;
  }

 private:
  std::shared_ptr<Value> value_ = std::make_shared<Value>();
};

}  // namespace symblock
