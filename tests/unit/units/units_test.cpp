#include "base/units.hpp"

#include <gmock/gmock.h>

namespace symblock {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;
using testing::HasSubstr;

TEST(Units, ParsesBinarySuffixesInEitherCase) {
  for (const char* text : {"10G", "10g", "10GiB", "10gib", "10GB", "10Gi", " 10 GiB ", "10240M"}) {
    EXPECT_EQ(parse_size(text).value_or(0), uint64_t{10} << 30) << text;
  }
  EXPECT_EQ(parse_size("4096").value_or(0), 4096);
  EXPECT_EQ(parse_size("512B").value_or(0), 512);
  EXPECT_EQ(parse_size("1.5K").value_or(0), 1536);
  EXPECT_EQ(parse_size("15E").value_or(0), uint64_t{15} << 60);
  EXPECT_EQ(parse_size("18446744073709551615").value_or(0), UINT64_MAX);
}

TEST(Units, RoundsFractionalSizesUpToWholeBlocks) {
  EXPECT_EQ(parse_size("3.84TB").value_or(0), uint64_t{1030792152} * 4096);
  EXPECT_EQ(parse_size("1.2T").value_or(0), uint64_t{322122548} * 4096);
  EXPECT_EQ(parse_size("0.1M").value_or(0), 26 * 4096);
  EXPECT_FALSE(parse_size("15.99999999999999999E"));
}

TEST(Units, RejectsMinutesThatMayMeanMilliseconds) {
  EXPECT_FALSE(parse_duration("500m"));
  EXPECT_FALSE(parse_duration("100 M"));
  EXPECT_EQ(parse_duration("90m").value(), 5400s);
  EXPECT_EQ(parse_duration("500min").value(), 30000s);
  EXPECT_EQ(parse_duration(format_duration(30000s)).value(), 30000s);
}

TEST(Units, RejectsInvalidSizesAndNamesThem) {
  for (const char* text : {"", "G", ".", "-1", "1,5G", "1.2.3M", "10X", "10GiBs", "1e3", "0x10",
                           "0.3K", "16E", "18446744073709551616", "1 0"}) {
    const auto size = parse_size(text);
    ASSERT_FALSE(size) << text;
    EXPECT_THAT(size.error().message, HasSubstr(fmt::format("'{}'", text)));
  }
}

TEST(Units, FormatsSizes) {
  EXPECT_EQ(format_size(0), "0 B");
  EXPECT_EQ(format_size(1023), "1023 B");
  EXPECT_EQ(format_size(1536), "1.5 KiB");
  EXPECT_EQ(format_size((uint64_t{1} << 30) - 1), "1 GiB");
  EXPECT_EQ(format_size(UINT64_MAX), "16 EiB");
  for (const uint64_t size : {uint64_t{0}, uint64_t{1025}, uint64_t{1536} << 20, UINT64_MAX}) {
    EXPECT_EQ(parse_size(format_exact_size(size)).value_or(1), size);
  }
}

TEST(Units, ParsesAndFormatsDurations) {
  EXPECT_EQ(parse_duration("500ms").value(), 500ms);
  EXPECT_EQ(parse_duration("0.5 S").value(), 500ms);
  EXPECT_EQ(parse_duration("1m30s").value(), 90s);
  EXPECT_EQ(parse_duration("2min").value(), 120s);
  EXPECT_EQ(parse_duration("2 MIN 5 MS").value(), 120005ms);
  EXPECT_EQ(format_duration(90s), "1m30s");
  for (const char* text :
       {"", "30", "-1s", "inf", "5 days", "1M", "1 M ", "1M30s", "9999999999h"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
}

}  // namespace
}  // namespace symblock
