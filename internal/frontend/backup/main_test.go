package backup_test

import (
	"testing"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestMain(m *testing.M) { testcluster.RunWithLimitedParallelism(m) }
