// The parts of the NBD protocol that the server uses. All integers are big-endian.
#pragma once

#include <boost/endian/arithmetic.hpp>

#include <cstdint>

namespace symblock::nbd {

using Uint16 = boost::endian::big_uint16_t;
using Uint32 = boost::endian::big_uint32_t;
using Uint64 = boost::endian::big_uint64_t;

// Negotiation.

inline constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;
inline constexpr uint64_t kOptionMagic = 0x49484156454f5054;
inline constexpr uint64_t kOptionReplyMagic = 0x0003e889045565a9;

// The server's and the client's handshake flags have the same values.
inline constexpr uint16_t kHandshakeFixedNewstyle = 1U << 0;
inline constexpr uint16_t kHandshakeNoZeroes = 1U << 1;

inline constexpr uint32_t kOptionExportName = 1;
inline constexpr uint32_t kOptionAbort = 2;
inline constexpr uint32_t kOptionList = 3;
inline constexpr uint32_t kOptionInfo = 6;
inline constexpr uint32_t kOptionGo = 7;
inline constexpr uint32_t kOptionStructuredReply = 8;
inline constexpr uint32_t kOptionListMetaContext = 9;
inline constexpr uint32_t kOptionSetMetaContext = 10;

inline constexpr uint32_t kReplyAck = 1;
inline constexpr uint32_t kReplyServer = 2;
inline constexpr uint32_t kReplyInfo = 3;
inline constexpr uint32_t kReplyMetaContext = 4;
inline constexpr uint32_t kReplyUnsupported = 0x80000001;
inline constexpr uint32_t kReplyPolicy = 0x80000002;
inline constexpr uint32_t kReplyInvalid = 0x80000003;
inline constexpr uint32_t kReplyUnknown = 0x80000006;
inline constexpr uint32_t kReplyTooBig = 0x80000009;

inline constexpr uint16_t kInfoExport = 0;
inline constexpr uint16_t kInfoName = 1;
inline constexpr uint16_t kInfoDescription = 2;
inline constexpr uint16_t kInfoBlockSize = 3;

inline constexpr uint16_t kExportHasFlags = 1U << 0;
inline constexpr uint16_t kExportReadOnly = 1U << 1;
inline constexpr uint16_t kExportFlush = 1U << 2;
inline constexpr uint16_t kExportFua = 1U << 3;
inline constexpr uint16_t kExportTrim = 1U << 5;
inline constexpr uint16_t kExportWriteZeroes = 1U << 6;
inline constexpr uint16_t kExportDontFragment = 1U << 7;
inline constexpr uint16_t kExportMultiConnection = 1U << 8;
inline constexpr uint16_t kExportFastZero = 1U << 11;

// The server's ID for base:allocation. The selected dirty bitmaps get the following ones.
inline constexpr uint32_t kAllocationContextId = 1;
inline constexpr uint32_t kStateDirty = 1;  // In qemu:dirty-bitmap.

struct Greeting {
  Uint64 magic;
  Uint64 option_magic;
  Uint16 flags;
};

struct OptionHeader {
  Uint64 magic;
  Uint32 option;
  Uint32 length;
};

struct OptionReplyHeader {
  Uint64 magic;
  Uint32 option;
  Uint32 type;
  Uint32 length;
};

struct ExportDescription {
  Uint64 size;
  Uint16 flags;
};

struct BlockSizes {
  Uint32 minimum;
  Uint32 preferred;
  Uint32 maximum;
};

// Transmission.

inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr uint32_t kChunkMagic = 0x668e33ef;

inline constexpr uint16_t kCommandRead = 0;
inline constexpr uint16_t kCommandWrite = 1;
inline constexpr uint16_t kCommandDisconnect = 2;
inline constexpr uint16_t kCommandFlush = 3;
inline constexpr uint16_t kCommandTrim = 4;
inline constexpr uint16_t kCommandWriteZeroes = 6;
inline constexpr uint16_t kCommandBlockStatus = 7;

inline constexpr uint16_t kFlagFua = 1U << 0;
inline constexpr uint16_t kFlagNoHole = 1U << 1;
inline constexpr uint16_t kFlagDontFragment = 1U << 2;
inline constexpr uint16_t kFlagRequestOne = 1U << 3;
inline constexpr uint16_t kFlagFastZero = 1U << 4;

inline constexpr uint16_t kChunkDone = 1U << 0;
inline constexpr uint16_t kChunkNone = 0;
inline constexpr uint16_t kChunkData = 1;
inline constexpr uint16_t kChunkBlockStatus = 5;
inline constexpr uint16_t kChunkError = 0x8001;

inline constexpr uint32_t kStateHoleAndZero = 3;

inline constexpr uint32_t kErrorPermission = 1;
inline constexpr uint32_t kErrorIo = 5;
inline constexpr uint32_t kErrorInvalid = 22;
inline constexpr uint32_t kErrorNoSpace = 28;
inline constexpr uint32_t kErrorOverflow = 75;

struct RequestHeader {
  Uint32 magic;
  Uint16 flags;
  Uint16 command;
  Uint64 cookie;
  Uint64 offset;
  Uint32 length;
};

struct SimpleReply {
  Uint32 magic;
  Uint32 error;
  Uint64 cookie;
};

struct ChunkHeader {
  Uint32 magic;
  Uint16 flags;
  Uint16 type;
  Uint64 cookie;
  Uint32 length;
};

struct ErrorChunk {
  Uint32 error;
  Uint16 message_length;
};

struct BlockDescriptor {
  Uint32 length;
  Uint32 state;
};

}  // namespace symblock::nbd
