package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
)

// maxBufferedOutputSize is the size, in bytes, from which a txnOutput moves its buffer to a temporary file.
const maxBufferedOutputSize = 4 << 20

// txnOutput holds the formatted reads of one attempt of a transaction until it has committed.
type txnOutput struct {
	encoding encoding
	isJSON   bool

	readCount int
	buffer    bytes.Buffer // It follows the contents of file.
	file      *os.File     // Nil until buffer first overflows. It is unlinked, so no exit of the process leaves it behind.
}

// addRead formats the result of one operationGet.
func (o *txnOutput) addRead(key, value []byte, found bool) error {
	o.readCount++
	switch {
	case o.isJSON:
		if err := o.appendReadJSON(key, value, found); err != nil {
			return err
		}
	case found:
		fmt.Fprintln(&o.buffer, o.encoding.format(value))
	default:
		fmt.Fprintln(&o.buffer)
	}
	if o.buffer.Len() < maxBufferedOutputSize {
		return nil
	}
	if err := o.moveBufferToFile(); err != nil {
		return fmt.Errorf("store more than %d bytes of output in TMPDIR until the commit: %w", maxBufferedOutputSize, err)
	}
	return nil
}

func (o *txnOutput) appendReadJSON(key, value []byte, found bool) error {
	type readJSON struct {
		entryJSON
		Found bool `json:"found"`
	}
	entry := o.encoding.newKeyJSON(key)
	if found {
		entry = o.encoding.newEntryJSON(key, value)
	}
	if o.readCount > 1 {
		o.buffer.WriteByte(',')
	}
	if err := writeJSON(&o.buffer, readJSON{entry, found}); err != nil {
		return err
	}
	o.buffer.Truncate(o.buffer.Len() - len("\n"))
	return nil
}

func (o *txnOutput) moveBufferToFile() (err error) {
	if o.file == nil {
		if o.file, err = os.CreateTemp("", "primakv-txn-"); err != nil {
			return err
		}
		if err := os.Remove(o.file.Name()); err != nil {
			return err
		}
	}
	_, err = o.buffer.WriteTo(o.file)
	return err
}

// discardReads empties o and closes its file.
func (o *txnOutput) discardReads() {
	if o.file != nil {
		_ = o.file.Close() // Its contents are not needed.
	}
	*o = txnOutput{encoding: o.encoding, isJSON: o.isJSON}
}

// writeCommit writes the output of the committed transaction to destination.
func (o *txnOutput) writeCommit(destination io.Writer) error {
	var prefix, suffix string
	switch {
	case o.isJSON && o.readCount > 0:
		prefix, suffix = `{"committed":true,"reads":[`, "]}\n"
	case o.isJSON:
		prefix = `{"committed":true}` + "\n"
	}
	o.buffer.WriteString(suffix)
	parts := []io.Reader{bytes.NewBufferString(prefix)}
	if o.file != nil {
		if _, err := o.file.Seek(0, io.SeekStart); err != nil {
			return err
		}
		parts = append(parts, o.file)
	}
	_, err := io.Copy(destination, io.MultiReader(append(parts, &o.buffer)...))
	return err
}
