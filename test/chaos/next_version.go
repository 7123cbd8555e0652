//go:build nextversion

package chaos

// The upgrade scenarios end at the version of their runner, whose client outlasts the finalization.
const upgradeSource, upgradeTarget = currentVersionBuild, nextVersionBuild
