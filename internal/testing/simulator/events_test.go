package simulator

import (
	"testing"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// N11: the header has no deadline, so only the owner's departure makes a voter hint.
func TestEventOutlastsCrashOfItsOwner(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(4), func(s *script) {
		owner, key := s.nodes[0], s.keys[0].name
		token := s.execute(owner.process, &operation{key: key, action: actionAcquire, options: clientapi.TokenOptions{ReportsLoss: true}}).token
		isDelivered := false
		s.onEvent = func(clientapi.Event) { isDelivered = true }
		s.execute(owner.process, &operation{key: key, action: actionRelease, token: token, isAbandoned: true})
		s.await("the first delivery", func() bool { return isDelivered })

		isDelivered = false
		s.stopNode(owner, true)

		s.await("the repeat", func() bool { return isDelivered })
	})
}
