#pragma once

#include <boost/intrusive/list.hpp>

namespace symblock {

// An element can unlink itself without knowing its list.
using ListHook =
    boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

template <typename Element, ListHook Element::* kHook>
using IntrusiveList =
    boost::intrusive::list<Element, boost::intrusive::member_hook<Element, ListHook, kHook>,
                           boost::intrusive::constant_time_size<false>>;

}  // namespace symblock
