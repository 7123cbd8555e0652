package chaos

import (
	"log"
	"os"
	"testing"
)

// testBuilder builds each executable once for all tests.
var testBuilder Builder

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "chaos-executables-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(directory)
	testBuilder.Directory = directory
	m.Run()
}
