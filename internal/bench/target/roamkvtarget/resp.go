package roamkvtarget

import "errors"

func newRESPClient(*embeddedClient, int) (*embeddedClient, error) {
	return nil, errors.New("unsupported")
}
