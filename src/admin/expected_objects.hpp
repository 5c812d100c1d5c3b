// Ties the names in a request to the objects that its sender has seen.
#pragma once

#include <span>
#include <string>

#include "admin/admin_messages.hpp"

namespace symblock {

// Makes `request` expect the object that has `name` in `map`, if there is one.
void expect_current_object(const ClusterMap& map, ObjectKind kind, const std::string& name,
                           AdminRequest& request);

// Fails with ECANCELED if a name belongs to another object. A name without an object is left to the
// operation.
Result<void> check_expected_objects(const ClusterMap& map, std::span<const ExpectedObject> objects);

}  // namespace symblock
