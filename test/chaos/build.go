package chaos

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync"

	"github.com/primakv/primakv/test/chaos/clockskew"
	"github.com/primakv/primakv/test/diskfault/syncfault"
)

const (
	nodePackage   = "github.com/primakv/primakv/cmd/primakv"
	runnerPackage = "github.com/primakv/primakv/test/cmd/chaos"
)

// buildVariant is the suffix of an executable's name, and selects the faults that it supports.
type buildVariant string

const (
	standardBuild    buildVariant = ""
	clockSkewBuild   buildVariant = "-clockskew"
	syncFaultBuild   buildVariant = "-syncfault"
	nextVersionBuild buildVariant = "-nextversion"
	// currentVersionBuild is standardBuild, but never the runner itself, which may be a nextVersionBuild.
	currentVersionBuild buildVariant = "-current"
	// releasedBuild is standardBuild at the latest release, and version4Build at the one before.
	releasedBuild buildVariant = "-released"
	version4Build buildVariant = "-version4"
)

var releaseCommits = map[buildVariant]string{
	releasedBuild: "6de2e5dbf513f64af7f1476278ff6c3441f2c726",
	version4Build: "c4ec0865faf49cc133908869cea7b6a4e7a707d1",
}

// Builder provides the executables of any number of runs. It builds each once, from the module of
// the working directory, unless an existing one is given and the scenario needs no special build.
type Builder struct {
	Directory        string // Receives the executables.
	NodeExecutable   string // An existing primakv binary, or empty.
	RunnerExecutable string // An existing binary that calls RunChild for ChildArgument, or empty.

	mutex sync.Mutex
}

func (b *Builder) getExecutable(ctx context.Context, packagePath string, variant buildVariant) (string, error) {
	existing := map[string]string{nodePackage: b.NodeExecutable, runnerPackage: b.RunnerExecutable}[packagePath]
	if existing != "" && variant == standardBuild {
		return existing, nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	executable := filepath.Join(b.Directory, path.Base(packagePath)+string(variant))
	if _, err := os.Stat(executable); err == nil {
		return executable, nil
	}
	arguments := []string{"build", "-o", executable}
	switch variant {
	case standardBuild, currentVersionBuild:
	case releasedBuild, version4Build:
		sourceDirectory, err := b.extractCommit(ctx, releaseCommits[variant])
		if err != nil {
			return "", err
		}
		arguments = append([]string{"-C", sourceDirectory}, append(arguments, "-buildvcs=false")...)
	case syncFaultBuild:
		arguments = append(arguments, "-tags", syncfault.BuildTag)
	case nextVersionBuild:
		arguments = append(arguments, "-tags", "nextversion")
	case clockSkewBuild:
		goRoot, err := runCommand(ctx, "go", "env", "GOROOT")
		if err != nil {
			return "", err
		}
		overlayPath, err := clockskew.WriteOverlay(goRoot, b.Directory)
		if err != nil {
			return "", err
		}
		arguments = append(arguments, "-overlay", overlayPath)
	}
	_, err := runCommand(ctx, "go", append(arguments, packagePath)...)
	return executable, err
}

// extractCommit returns a directory with the files of commit, from the repository of the working directory.
func (b *Builder) extractCommit(ctx context.Context, commit string) (string, error) {
	root, err := runCommand(ctx, "git", "rev-parse", "--show-toplevel")
	if err != nil {
		return "", err
	}
	archivePath := filepath.Join(b.Directory, "release.tar")
	if _, err := runCommand(ctx, "git", "-C", root, "archive", "--prefix="+commit+"/", "--output", archivePath, commit); err != nil {
		return "", err
	}
	_, err = runCommand(ctx, "tar", "-x", "-f", archivePath, "-C", b.Directory)
	return filepath.Join(b.Directory, commit), err
}

func runCommand(ctx context.Context, executable string, arguments ...string) (string, error) {
	output, err := exec.CommandContext(ctx, executable, arguments...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s %s: %w: %s", executable, strings.Join(arguments, " "), err, output)
	}
	return strings.TrimSpace(string(output)), nil
}
